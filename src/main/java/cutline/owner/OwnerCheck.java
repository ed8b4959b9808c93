package cutline.owner;

import cutline.archive.Archive;
import cutline.archive.LogPosition;
import cutline.archive.LogState;
import cutline.base.ClusterTime;
import cutline.chain.Chain;
import cutline.chain.Link;
import cutline.control.Control;
import cutline.run.RunRef;
import cutline.store.StoreAddress;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One agent's test of one store. It writes nothing to the store. Any thread may use it. */
public final class OwnerCheck {
    /** A stored log that is less far ahead is passed while the agents watch it anyway. */
    private static final long FAR_AHEAD_SECONDS = OwnerWatch.SILENCE.toSeconds();

    final StoreAddress address;
    final Archive archive;
    final Control control;
    final LeadingGroup leading;
    final @Nullable String deployment;
    private final @Nullable Site site;
    private volatile @Nullable Verdict last;

    public enum Kind {
        OWN,
        /** Another id, other hosts, another deployment name, or a second writer. */
        COPY,
        /** The stored log ends on another timeline, or between epochs. Old disks and a copy look alike at first. */
        FORKED,
        /** The stored log ends in this cluster's future. */
        AHEAD,
        /** The disks fit the store, but the agent is not where it was, and no peer has shown yet that only it has moved. */
        ELSEWHERE
    }

    /**
     * @param reason empty if the store is the cluster's own
     * @param evidence null if the store was not asked, or no cluster has claimed it
     */
    public record Verdict(
            Kind kind, String reason, @Nullable Evidence evidence) {
        public boolean isOwn() {
            return kind == Kind.OWN;
        }
    }

    record Evidence(StoreOwner owner, LeadingGroup.Identity self, Link<LogState, RunRef> logTail) {}

    /** {@code deployment} is the name that this agent was given, and {@code site} is null if it cannot tell where it runs. */
    public OwnerCheck(
            StoreAddress address,
            Archive archive,
            Control control,
            LeadingGroup leading,
            @Nullable String deployment,
            @Nullable Site site) {
        this.address = address;
        this.archive = archive;
        this.control = control;
        this.leading = leading;
        this.deployment = deployment;
        this.site = site;
    }

    /** Empty until {@link #judge} has returned once. */
    public Optional<Verdict> last() {
        return Optional.ofNullable(last);
    }

    public Verdict judge() {
        Standing standing = Standing.toward(control, address);
        Verdict verdict = standing.lasting()
                ? new Verdict(Kind.COPY, Objects.requireNonNull(standing.refusal()), null)
                : StoreOwner.of(archive).map(owner -> judge(owner, standing)).orElse(new Verdict(Kind.OWN, "", null));
        Verdict placed = verdict.isOwn() && site != null ? judgeSite(site, verdict, standing) : verdict;
        last = placed;
        return placed;
    }

    /** A copy that holds the log's very end, or whose oplog starts after it, differs from the original only by where it runs. */
    private Verdict judgeSite(Site here, Verdict own, Standing standing) {
        Optional<Site> before = here.recorded(control, address);
        if (before.equals(Optional.of(here))) {
            return own;
        }
        Evidence evidence = own.evidence();
        if (evidence == null
                || evidence.owner().deployment() != null
                || isStillLogged(evidence.logTail())
                || (before.isEmpty()
                        && (standing.goesOnFrom(evidence.logTail()) || !here.isStranger(control, address)))) {
            here.record(control, address);
            return own;
        }
        String why =
                "its members have restarted, and the agent of " + here.host() + " has another machine or state folder";
        return new Verdict(Kind.ELSEWHERE, evidence.owner().copyBecause(why, address, evidence.logTail()), evidence);
    }

    /** A copy starts with an election, and none of its agents is admitted to store an entry of the new term. */
    private boolean isStillLogged(Link<LogState, RunRef> logTail) {
        LogPosition end = logTail.state().position();
        return logTail.state().epochs().isEmpty()
                || (end != null && end.term() == leading.term() && leading.lineageOf(end) == Lineage.HOLDS);
    }

    private Verdict judge(StoreOwner owner, Standing standing) {
        Link<LogState, RunRef> tail = archive.log(owner.group()).tail();
        Evidence evidence = new Evidence(owner, leading.identity(), tail);
        Optional<String> copy = signOfCopy(evidence);
        if (copy.isPresent()) {
            return new Verdict(Kind.COPY, copy.get(), evidence);
        }
        Verdict own = new Verdict(Kind.OWN, "", evidence);
        Verdict forked = new Verdict(
                Kind.FORKED,
                "the log in " + address + " does not end in this cluster's oplog, so either its disks were put back or"
                        + " it is a copy; the agents are watching for another writer",
                evidence);
        LogPosition end = tail.state().position();
        if (tail.state().epochs().isEmpty()) {
            return own;
        }
        if (end == null) {
            return standing.goesOnFrom(tail) || last().filter(Verdict::isOwn).isPresent() ? own : forked;
        }
        Lineage lineage = leading.lineageOf(end);
        if (lineage == Lineage.NOT_YET) {
            ClusterTime now = leading.advance();
            if (end.time().seconds() - now.seconds() > FAR_AHEAD_SECONDS) {
                return new Verdict(Kind.AHEAD, describeAhead(address.toString(), end.time()), evidence);
            }
            lineage = leading.lineageOf(end);
        }
        // Even after a take-over, no time may have two histories.
        return lineage.allowsDescent() || (lineage == Lineage.LACKS && standing.goesOnFrom(tail)) ? own : forked;
    }

    /**
     * For a {@link Kind#FORKED} log that nothing writes to: whether the cluster is shown to be no copy. Its agents have the
     * deployment's name, or an operator has said so, or the log is between epochs and was the cluster's until then. The name
     * is not enough in a store that the cluster has left since.
     */
    boolean hasProof(Evidence evidence) {
        return (evidence.owner().deployment() != null && evidence.owner().movedTo() == null) || descendsFrom(evidence);
    }

    /** Whether a store that the cluster no longer uses holds its past. */
    boolean wasOwn() {
        Verdict verdict = judge();
        return verdict.isOwn()
                || (verdict.kind() == Kind.FORKED && descendsFrom(Objects.requireNonNull(verdict.evidence())));
    }

    private boolean descendsFrom(Evidence evidence) {
        Standing standing = Standing.toward(control, address);
        Chain<LogState, RunRef> log = archive.log(evidence.owner().group());
        Optional<Link<LogState, RunRef>> link = Optional.of(evidence.logTail());
        for (; link.isPresent(); link = log.readableLink(link.get().index() - 1)) {
            if (standing.goesOnFrom(link.get())) {
                return true;
            }
            LogPosition end = link.get().state().position();
            if (end != null) {
                return leading.lineageOf(end).allowsDescent();
            }
        }
        return false;
    }

    private Optional<String> signOfCopy(Evidence evidence) {
        StoreOwner owner = evidence.owner();
        if (!owner.group().equals(evidence.self().id())) {
            return Optional.of(owner.otherBecause("it has another replica set id", address, evidence.logTail()));
        }
        if (owner.deployment() != null && !owner.deployment().equals(deployment)) {
            String why = "that deployment is named '" + owner.deployment() + "', and this agent was given "
                    + (deployment == null ? "no name" : "'" + deployment + "'");
            return Optional.of(owner.copyBecause(why, address, evidence.logTail()));
        }
        return owner.refusalOf(evidence.self().hosts(), address, evidence.logTail());
    }

    static String describeAhead(String log, ClusterTime end) {
        return "the stored history of " + log + " reaches " + end.describe() + ", which is in this cluster's future, as"
                + " a clock was wrong and disks were then put back. Backups go on after that time. To have them now,"
                + " run 'cutline init --store' with a new prefix; 'cutline restore --from' can read the old one";
    }
}
