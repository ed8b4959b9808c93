package cutline.control;

import static cutline.base.Units.some;

import com.google.common.base.Ascii;
import cutline.archive.Group;
import cutline.base.OldWording;
import cutline.base.Refused;
import cutline.base.Units;
import cutline.store.StoreAddress;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** The agents whose heartbeat is recent. */
public record LiveAgents(List<AgentInfo> all) {
    /** Raise it when agents of two releases must not share a restore, as when a route gets a new task. */
    private static final int RESTORE_PROTOCOL = 3;

    public static LiveAgents of(Control control) {
        return among(control.agents().list());
    }

    public static LiveAgents among(List<Row<AgentInfo>> heartbeats) {
        return new LiveAgents(heartbeats.stream()
                .filter(row -> row.age().compareTo(AgentInfo.MISSING_AFTER) <= 0)
                .map(Row::value)
                .toList());
    }

    /** The feature under which agents advertise a restore method. */
    public static String restoreBy(String method) {
        return "restore/" + Ascii.toLowerCase(method) + "/" + RESTORE_PROTOCOL;
    }

    public LiveAgents in(Predicate<Group> group) {
        return new LiveAgents(
                all.stream().filter(agent -> group.test(agent.group())).toList());
    }

    public boolean allSupport(String feature) {
        return all.stream().allMatch(agent -> agent.supports(feature));
    }

    /** Any of them may come to hold a part of an operation, so every one must be able to do it. */
    public void requireSupport(String feature) {
        require(feature, "are too old for " + feature + "; upgrade them");
    }

    /** Whether none is older than the {@link OldestRelease}. */
    public boolean areUpgraded() {
        return allSupport(OldestRelease.NEWEST_FEATURE);
    }

    /** Call it before ordering anything but a backup: an agent that is older than the {@link OldestRelease} could misread it. */
    public void requireUpgraded() {
        require(
                OldestRelease.NEWEST_FEATURE,
                "are older than release " + OldestRelease.NAME + "; upgrade them to that");
    }

    private void require(String feature, String otherwise) {
        List<String> lacking = all.stream()
                .filter(agent -> !agent.supports(feature))
                .map(agent -> agent.host() + " (" + agent.version() + ")")
                .toList();
        if (!lacking.isEmpty()) {
            throw new Refused("the agents beside " + some(lacking) + " " + otherwise + ", or stop them and wait "
                    + Units.span(AgentInfo.MISSING_AFTER));
        }
    }

    /** Whether any of them is idle because its calls to {@code store} fail. */
    public boolean anyIsShutOutOf(StoreAddress store) {
        return all.stream()
                .map(AgentInfo::abilities)
                .anyMatch(agent -> agent.memberSetting() == null
                        && agent.hasFault(
                                AgentFault.Kind.STORE_CALL,
                                text -> text.contains(OldWording.blaming(store.describe()))));
    }

    /** Empty if at least one would take work. Otherwise it completes the sentence "The group ...". */
    public Optional<String> whyNoneWorks() {
        if (all.isEmpty()) {
            return Optional.of("has no running agent");
        }
        List<String> reasons = all.stream()
                .flatMap(agent -> agent.whyIdle().map(why -> agent.host() + ": " + why).stream())
                .toList();
        return reasons.size() < all.size()
                ? Optional.empty()
                : Optional.of("has no agent that can work (" + String.join("; ", reasons) + ")");
    }
}
