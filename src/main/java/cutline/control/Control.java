package cutline.control;

import com.google.common.collect.Iterables;
import cutline.archive.Group;
import cutline.base.Refused;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import org.bson.BsonDocument;

/** All of a cluster's control tables. */
public record Control(Table table, CappedTables cappedTables) {
    static final String SETTINGS = "settings";

    public Rows<Settings> settings() {
        return new Rows<>(table, SETTINGS, Settings.class);
    }

    public Settings requireSettings() {
        return settings()
                .value(Rows.ONLY)
                .orElseThrow(() ->
                        new Refused("this cluster has no store yet; run 'cutline init --store s3://BUCKET/PREFIX'."
                                + " To read another cluster's backups, give --from instead"));
    }

    public Rows<BackupRules> ruleRows() {
        return new Rows<>(table, "rules", BackupRules.class);
    }

    public BackupRules rules() {
        return ruleRows().value(Rows.ONLY).orElse(BackupRules.NONE);
    }

    public Rows<DirtyMark> dirtyMark() {
        return new Rows<>(table, "dirty", DirtyMark.class);
    }

    /** Refuses while the data is mixed. A restore that is going well sets the mark too, and that is an ordinary conflict. */
    public void requireClean() {
        if (dirtyMark().value(Rows.ONLY).isEmpty()) {
            return;
        }
        if (operations()
                .running()
                .filter(running -> running.kind() == Operation.Kind.RESTORE)
                .isPresent()) {
            operations().requireIdle();
        }
        // Read again, as the restore may have ended well in between.
        dirtyMark().value(Rows.ONLY).ifPresent(mark -> {
            throw new Refused("restore " + mark.operation() + " has changed live data and has not finished ("
                    + mark.description() + "); run it again, or run 'cutline accept-dirty'");
        });
    }

    /** Named by the copy's address. */
    public Rows<CopyReport> copies() {
        return new Rows<>(table, "copy/", CopyReport.class);
    }

    /** Named by host. */
    public Rows<AgentInfo> agents() {
        return new Rows<>(table, "agent/", AgentInfo.class);
    }

    public Operations operations() {
        return new Operations(table, cappedTables);
    }

    public Leases leases() {
        return new Leases(table);
    }

    /** Takes as long as a write would, and changes nothing: a write that matches no row still waits for the majority. */
    public void awaitCommits() {
        table.delete(new Row<>("none", new UUID(0, 0), Instant.EPOCH, Instant.EPOCH, new BsonDocument()));
    }

    public Rows<LateMember> lateMembers(Group group) {
        return new Rows<>(table, lateRows().prefix() + group.id() + "/", LateMember.class);
    }

    /** Of every group, without those that are no longer awaited. */
    public List<LateMember> lateMembers() {
        return lateRows().list().stream()
                .map(Row::value)
                .filter(LateMember::isOpen)
                .toList();
    }

    /** Those that have rows of late members, awaited or not. */
    public List<Group> groupsWithLateMembers() {
        return lateRows().list().stream()
                .map(row -> row.value().group())
                .distinct()
                .toList();
    }

    private Rows<LateMember> lateRows() {
        return new Rows<>(table, "restore/late/", LateMember.class);
    }

    public ControlSnapshot controlSnapshot(Group group) {
        Rows<Operation> lock = operations().lock();
        Rows<LateMember> late = group.leads() ? lateRows() : lateMembers(group);
        String errands = Errand.rows(this, group).prefix();
        Rows<ProbeRequest> probes = ProbeRequest.rows(this);
        List<Row<BsonDocument>> rows = table.list(List.of(
                probes.prefix(),
                settings().prefix(),
                ruleRows().prefix(),
                lock.prefix(),
                leases().prefixOf(group),
                late.prefix(),
                errands));
        return new ControlSnapshot(
                Iterables.getFirst(settings().among(rows), null),
                ruleRows().among(rows).stream().map(Row::value).findAny().orElse(BackupRules.NONE),
                lock.among(rows).stream()
                        .map(Row::value)
                        .filter(Operation::holdsLock)
                        .findAny()
                        .orElse(null),
                leases().rows().among(rows),
                rows.stream().anyMatch(row -> row.id().startsWith(late.prefix())),
                rows.stream().anyMatch(row -> row.id().startsWith(errands) && Errand.needsAnAgent(row)),
                probes.among(rows.stream().filter(ProbeRequest::stands).toList()).stream()
                        .map(Row::value)
                        .findAny()
                        .orElse(null));
    }
}
