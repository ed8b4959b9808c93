package cutline.control;

import cutline.archive.Group;
import cutline.base.OldWording;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An agent's heartbeat. Its row's age says whether the agent is alive.
 *
 * @param memberState PRIMARY, SECONDARY and so on, or UNREACHABLE
 * @param lag how far its member is behind the group's newest write
 * @param version of Cutline
 * @param abilities absent from a row that release 0.1.0 left
 * @param tags its member's, in the replica set's configuration; null if they are unknown
 * @param configured the data members of its group; null while its own does not answer, and from an older release
 */
public record AgentInfo(
        String host,
        Group group,
        String memberState,
        Duration lag,
        String version,
        @Nullable Abilities abilities,
        @Nullable Map<String, String> tags,
        @Nullable List<ConfiguredMember> configured) {
    public AgentInfo(
            String host, Group group, String memberState, Duration lag, String version, @Nullable Abilities abilities) {
        this(host, group, memberState, lag, version, abilities, null, null);
    }

    public static final Duration HEARTBEAT = Duration.ofSeconds(15);
    public static final Duration MISSING_AFTER = Duration.ofSeconds(40);
    /** Supported by an agent that was given a key file. */
    public static final String ENCRYPTION = "encryption";

    /** Supported by an agent that can take over tiny collections and ranges that are written beside a build, and renames that go together. */
    public static final String MANY_COLLECTIONS = "many collections";

    /** Supported by an agent that can take over a load whose collections are numbered in the store's order. */
    public static final String STORE_ORDER = "store order";

    /**
     * What the agent can do, and why it takes no work if it does not.
     *
     * @param supports such as {@code backup} and {@code restore/load/2}
     * @param fault what it lacks itself: its login, the store, the key, a temporary folder or a library
     * @param memberTrouble what ails its member for now
     * @param memberSetting the setting for which its member is never read, such as being delayed
     * @param warnings what it leaves undone although it works
     * @param temporaryBytes free in its temporary folder
     * @param files null from an agent that knows no restore by files
     * @param dataMembers of its group, hidden ones included, by its member's configuration; null from an older release
     * @param disk null while its member does not say, and from an older release
     * @param faultKind null if there is no fault, and from an older release
     */
    public record Abilities(
            List<String> supports,
            @Nullable String fault,
            @Nullable String memberTrouble,
            @Nullable String memberSetting,
            List<String> warnings,
            long temporaryBytes,
            @Nullable FileAccess files,
            @Nullable List<String> dataMembers,
            @Nullable Disk disk,
            AgentFault.@Nullable Kind faultKind) {
        private static final Abilities NONE = new Abilities(List.of(), null, null, null, List.of(), 0, null, null);

        public Abilities(
                List<String> supports,
                @Nullable String fault,
                @Nullable String memberTrouble,
                @Nullable String memberSetting,
                List<String> warnings,
                long temporaryBytes,
                @Nullable FileAccess files,
                @Nullable List<String> dataMembers) {
            this(
                    supports,
                    fault,
                    memberTrouble,
                    memberSetting,
                    warnings,
                    temporaryBytes,
                    files,
                    dataMembers,
                    null,
                    null);
        }

        /** @param oldWording knows the fault of an older release for one of that kind */
        public boolean hasFault(AgentFault.Kind kind, Predicate<String> oldWording) {
            return fault != null && (faultKind == null ? oldWording.test(fault) : faultKind == kind);
        }

        public Optional<String> whyIdle() {
            return Stream.of(memberSetting, fault, memberTrouble)
                    .filter(Objects::nonNull)
                    .findFirst();
        }
    }

    /**
     * The room that the member says it has.
     *
     * @param oplogRoomBytes by how much its oplog may still grow, before compression
     */
    public record Disk(long freeBytes, long oplogRoomBytes) {}

    /**
     * Whether the agent's member can take part in a restore by files.
     *
     * @param whyNot null if the agent may restart the member, can write its data folder and knows its table formats
     * @param freeBytes on the data folder's filesystem
     * @param peerAddress the {@code HOST:PORT} at which its builds meet those of its group; null if they build alone
     * @param restartResumesExpiry whether the member's TTL monitor was stopped at run time, which a restart undoes
     * @param cores that a build may use; null from an earlier release, as is {@code encrypts}
     */
    public record FileAccess(
            @Nullable String whyNot,
            long freeBytes,
            @Nullable String peerAddress,
            boolean restartResumesExpiry,
            @Nullable Integer cores,
            @Nullable Boolean encrypts) {
        public FileAccess(
                @Nullable String whyNot,
                long freeBytes,
                @Nullable String peerAddress,
                boolean restartResumesExpiry,
                @Nullable Integer cores) {
            this(whyNot, freeBytes, peerAddress, restartResumesExpiry, cores, false);
        }

        /** The one reason that no change of set-up can remove. */
        public boolean isEncrypted() {
            return encrypts == null ? OldWording.ENCRYPTED.equals(whyNot) : encrypts;
        }
    }

    @Override
    public Abilities abilities() {
        return Objects.requireNonNullElse(abilities, Abilities.NONE);
    }

    public boolean hasTags(Map<String, String> wanted) {
        return tags != null && tags.entrySet().containsAll(wanted.entrySet());
    }

    public boolean supports(String feature) {
        return abilities().supports().contains(feature);
    }

    /** Empty if its member can take part in a restore by files. */
    public Optional<String> whyNoFiles() {
        FileAccess files = abilities().files();
        return files == null ? Optional.of("its agent is too old") : Optional.ofNullable(files.whyNot());
    }

    public Optional<FileAccess> fileAccess() {
        return Optional.ofNullable(abilities().files());
    }

    public Optional<Disk> disk() {
        return Optional.ofNullable(abilities().disk());
    }

    public Optional<Integer> cores() {
        return fileAccess().map(FileAccess::cores);
    }

    public Optional<String> peerAddress() {
        return fileAccess().map(FileAccess::peerAddress);
    }

    /** Empty if it would take work. */
    public Optional<String> whyIdle() {
        return abilities().whyIdle();
    }
}
