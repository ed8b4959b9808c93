package cutline.checker.record;

/** What a standby's command or status should have shown, and whether it did. */
public record StandbyAnswer(String owed, boolean given, Command command) {}
