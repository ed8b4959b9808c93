package cutline.checker.record;

/**
 * What {@code status} said under the shortest objective, under one that any restore can meet, and with none.
 *
 * @param checked the first whose self-check had read the store up to a time after {@code --check-every} was set
 */
public record GoalTrial(Command missed, Command met, Command checked, Command unset) {
    public static final int CHECK_EVERY_SECONDS = 20;
}
