package cutline.explain;

import cutline.control.AgentInfo;
import cutline.control.Control;
import cutline.control.Measurement;
import cutline.control.Operation;
import cutline.control.Row;
import cutline.control.Rows;
import cutline.hardware.Hardware;
import cutline.work.WorkKind;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.DoubleSupplier;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/** Writes one host's row. It goes on from whatever an earlier attempt, or an earlier agent, has left there. */
final class WorkWriter {
    private final WorkRecorder.Site site;
    private final String operation;
    private final Rows<HostWork> rows;
    private final DoubleSupplier elapsed;

    private @Nullable Beginning beginning;
    private @Nullable Row<HostWork> last;

    /** @param offset the seconds from the origin of {@code earlier} to the start of this recording */
    private record Beginning(HostWork earlier, WorkKind gap, double offset) {}

    /** {@code elapsed} gives the seconds since the recording began. */
    WorkWriter(WorkRecorder.Site site, String operation, DoubleSupplier elapsed) {
        this.site = site;
        this.operation = operation;
        this.rows = HostWork.rows(site.control(), operation);
        this.elapsed = elapsed;
    }

    void write(HostWork.Tally tally, boolean isMember, @Nullable Duration nextWithin) {
        if (beginning == null) {
            beginning = begin().orElse(null);
        }
        if (beginning == null) {
            return;
        }
        if (isMember && beginning.earlier().peers().isEmpty()) {
            HostWork was = beginning.earlier();
            HostWork known = new HostWork(
                    was.host(), was.group(), was.orderedAt(), was.origin(), peers(), was.hardware(), was.tally(), null);
            beginning = new Beginning(known, beginning.gap(), beginning.offset());
        }
        HostWork earlier = beginning.earlier();
        HostWork.Tally whole = earlier.tally().followedBy(beginning.gap(), beginning.offset(), tally);
        last = rows.put(site.host(), earlier.with(whole, nextWithin), last);
    }

    /** One read. Empty if no row tells the database's time, as once Cutline has been uninstalled. */
    private Optional<Beginning> begin() {
        Control control = site.control();
        Rows<Operation> lock = control.operations().lock();
        List<Row<BsonDocument>> found = control.table()
                .list(List.of(
                        lock.prefix(),
                        rows.prefix() + site.host(),
                        Measurement.rows(control).prefix() + site.host(),
                        control.agents().prefix() + site.host()));
        if (found.isEmpty()) {
            return Optional.empty();
        }
        Instant began = found.getFirst().readAt().minusMillis(Math.round(1000 * elapsed.getAsDouble()));
        last = rows.among(found).stream()
                .filter(row -> row.value().host().equals(site.host()))
                .findAny()
                .orElse(null);
        if (last != null) {
            HostWork earlier = last.value();
            return Optional.of(new Beginning(
                    earlier,
                    earlier.silence(),
                    Duration.between(earlier.origin(), began).toMillis() / 1000.0));
        }
        Instant orderedAt = lock.among(found).stream()
                .filter(row -> row.value().id().equals(operation) && row.value().cut() == null)
                .map(Row::writtenAt)
                .findAny()
                .orElse(null);
        int cores = Runtime.getRuntime().availableProcessors();
        Hardware hardware = Measurement.rows(control).among(found).stream()
                .map(Row::value)
                .filter(measured -> measured.host().equals(site.host())
                        && measured.hardware().cores() == cores)
                .map(Measurement::hardware)
                .findAny()
                .orElse(Hardware.unmeasured(cores));
        HostWork fresh = new HostWork(
                site.host(), site.group(), orderedAt, began, List.of(), hardware, HostWork.Tally.NOTHING, null);
        return Optional.of(new Beginning(fresh, WorkKind.WAITING, 0));
    }

    private List<String> peers() {
        Rows<AgentInfo> agents = site.control().agents();
        List<String> members = agents.value(site.host())
                .map(own -> own.abilities().dataMembers())
                .filter(named -> !named.isEmpty())
                .orElse(List.of(site.host()));
        return agents.named(Objects.requireNonNull(members)).stream()
                .map(Row::value)
                .filter(agent -> agent.supports(HostWork.FEATURE))
                .map(AgentInfo::host)
                .toList();
    }
}
