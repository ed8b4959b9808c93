package cutline.owner;

import cutline.archive.Archive;
import cutline.chain.Link;
import cutline.chain.Sequence;
import cutline.chain.StoredForm;
import cutline.store.StoreAddress;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Whose history a store holds. It is kept apart from the ledger, from which older releases drop what they do not know.
 *
 * @param version 0 while none has been stored
 * @param group the leading group's replica set id
 * @param hosts the members of that group
 * @param deployment the name that all of the cluster's agents were given, if they have one
 * @param movedTo the store that the cluster left this one for. Disks from before that know nothing of it
 */
public record StoreOwner(
        long version,
        String group,
        List<String> hosts,
        @Nullable String deployment,
        @Nullable StoreAddress movedTo) {

    /** Empty if no cluster has claimed the store. */
    public static Optional<StoreOwner> of(Archive archive) {
        return versions(archive)
                .last()
                .map(Sequence.Numbered::value)
                .or(() -> archive.ledger()
                        .read()
                        .leadingGroup()
                        .map(group -> new StoreOwner(0, group.id(), List.of(), null, null)));
    }

    /** False if another has changed the record first. The cluster is using the store, so any note of a move goes. */
    boolean change(Archive archive, List<String> newHosts, @Nullable String newDeployment) {
        return versions(archive).create(version, new StoreOwner(version + 1, group, newHosts, newDeployment, null));
    }

    /** False if another has changed the record first. */
    boolean noteMove(Archive archive, StoreAddress next) {
        return versions(archive).create(version, new StoreOwner(version + 1, group, hosts, deployment, next));
    }

    /** The log's last holder counts too, as agents of older releases record no change of members. */
    List<String> hostsWith(Link<?, ?> logTail) {
        return Stream.concat(hosts.stream(), Stream.of(logTail.holder().split("/", 2)[0]))
                .filter(host -> !host.isEmpty())
                .distinct()
                .toList();
    }

    Optional<String> refusalOf(Collection<String> members, StoreAddress address, Link<?, ?> logTail) {
        List<String> known = hostsWith(logTail);
        return known.isEmpty() || !Collections.disjoint(known, members)
                ? Optional.empty()
                : Optional.of(copyBecause("it shares no host with it", address, logTail));
    }

    String copyBecause(String why, StoreAddress address, Link<?, ?> logTail) {
        return otherBecause(why, address, logTail)
                + ". If it is that cluster and no copy, run 'cutline init --take-over'";
    }

    String otherBecause(String why, StoreAddress address, Link<?, ?> logTail) {
        return "this looks like a copy of the cluster at " + String.join(", ", hostsWith(logTail))
                + ", whose backups are in " + address + ": " + why + ". Give it a store of its own with"
                + " 'cutline init --store s3://BUCKET/PREFIX'; 'cutline restore --from' can read the other";
    }

    private static Sequence<StoreOwner> versions(Archive archive) {
        return new Sequence<>(archive.store(), "owner", StoredForm.of(StoreOwner.class));
    }
}
