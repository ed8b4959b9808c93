package cutline.owner;

import cutline.archive.Archive;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.base.SystemClock;
import cutline.chain.Chain;
import cutline.control.Control;
import cutline.control.Rows;
import cutline.control.Settings;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.stream.Stream;

/**
 * A command's test that it sees the store that the agents see. One address can lead two hosts to two stores: it names no Azure
 * account, and no mount.
 */
public record SameStore(Control control, StoreAddress address, ObjectStore store) {
    /** Throws {@link cutline.base.Refused} if the address is the cluster's own, and leads this host elsewhere. */
    public void require() {
        Standing.refuse(refusal());
    }

    /** The same, before a change. On a folder it takes a second or two. */
    public void requireAfresh() {
        require();
        new FolderProof(control, address, store).awaitVote(new SystemClock());
        require();
    }

    /** A bucket's name means one store at its endpoint, so a command need not ask. */
    Optional<String> refusal() {
        boolean same = switch (address.scheme()) {
            case FILE -> !isOwn() || new FolderProof(control, address, store).holds();
            case AZURE -> !isOwn() || new StoreIds(control).matches(address, store);
            case S3, GOOGLE -> true;
        };
        return same ? Optional.empty() : Optional.of(describeOther(address));
    }

    /** What to tell a host that finds another store at the cluster's address. */
    public static String describeOther(StoreAddress address) {
        String advice = switch (address.scheme()) {
            case FILE -> "folder that the cluster's agents last wrote to. Mount that one";
            case AZURE -> "store that 'cutline init' chose. Check the Azure account";
            case S3, GOOGLE -> "store that 'cutline init' chose. Check where the endpoint leads";
        };
        return "on this host " + address + " is not the " + advice
                + ". If this one has taken its place, run 'cutline init --take-over'";
    }

    /** For handing to other hosts, so that they read {@code archive} or nothing. A copy has no id, but it has its fence. */
    public static StoreAddress pin(StoreAddress address, Archive archive) {
        ObjectStore store = archive.store();
        Future<Optional<String>> identity =
                store.ahead(() -> StoreIds.in(store).or(() -> ifAny(store, CopyFence.FOLDER)));
        Optional<String> log = archive.contents()
                .leadingGroup()
                .flatMap(group -> ifAny(store, archive.log(group.id()).folder() + Chain.LINKS));
        return address.withLandmarks(
                Stream.concat(Parallel.await(identity).stream(), log.stream()).toList());
    }

    private static Optional<String> ifAny(ObjectStore store, String folder) {
        return Optional.of(folder).filter(_ -> !store.list(folder, 1).isEmpty());
    }

    /** Adds to a {@linkplain #pin pinned} address what a {@code cp} lacks that was made before the last erasure of {@code time}. */
    public static StoreAddress pinErasures(StoreAddress pinned, Archive archive, ClusterTime time) {
        List<String> landmarks = Objects.requireNonNullElse(pinned.landmarks(), List.of());
        return !pinned.scheme().dependsOnHost()
                ? pinned
                : archive.erasures()
                        .lastKeyFrom(time)
                        .map(key -> pinned.withLandmarks(Stream.concat(landmarks.stream(), Stream.of(key))
                                .toList()))
                        .orElse(pinned);
    }

    private boolean isOwn() {
        return control.settings().value(Rows.ONLY).map(Settings::store).equals(Optional.of(address));
    }
}
