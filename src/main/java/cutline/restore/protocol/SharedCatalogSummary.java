package cutline.restore.protocol;

import cutline.base.ClusterTime;
import cutline.chain.StoredForm;
import cutline.control.Control;
import cutline.control.Rows;
import cutline.past.CatalogSummary;
import cutline.past.ClusterAt;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.bson.BsonBinary;
import org.jspecify.annotations.Nullable;

/**
 * What the leader has learned from every group's catalog, left where the other holders can read it. Without it each of
 * them would read every group too. It only saves work: a holder that finds none works out the same from the store.
 */
public final class SharedCatalogSummary {
    private static final StoredForm<Saved> FORM = StoredForm.of(Saved.class);
    private static final int MOST_BYTES = 8 << 20;
    private static final String PAST = "past";

    private final Rows<Packed> rows;

    /** @param kept at a rewind's horizon, the collections that can be rewound where they are */
    public record Saved(CatalogSummary outline, List<UUID> kept) {}

    /** It has one of the two. */
    public record Packed(
            @Nullable BsonBinary bytes, @Nullable ClusterTime unchangedSince) {}

    public SharedCatalogSummary(Control control, String operation) {
        this.rows = new Rows<>(control.table(), "restore/outlines/" + operation + "/", Packed.class);
    }

    public void savePast(ClusterAt past) {
        save(PAST, new Saved(CatalogSummary.of(past), List.of()));
    }

    /** Of the time that is restored. */
    public Optional<CatalogSummary> past() {
        return find(PAST).map(Saved::outline);
    }

    public void savePresent(CatalogSummary present, List<UUID> kept) {
        save(Long.toString(present.time().value()), new Saved(present, kept));
    }

    public Optional<Saved> present(ClusterTime horizon) {
        return find(Long.toString(horizon.value()));
    }

    public void saveUnchanged(ClusterTime since, ClusterTime horizon) {
        rows.insert(Long.toString(horizon.value()), new Packed(null, since));
    }

    /** The earlier horizon whose summary holds for this one too. */
    public Optional<ClusterTime> unchangedSince(ClusterTime horizon) {
        return rows.value(Long.toString(horizon.value())).map(Packed::unchangedSince);
    }

    public void discard() {
        rows.deleteAll();
    }

    private void save(String name, Saved saved) {
        if (saved.outline().optionBytes() > MOST_BYTES) {
            return; // It would be encoded whole in memory before it is compressed.
        }
        FORM.encodeWithin(MOST_BYTES, saved)
                .ifPresent(bytes -> rows.insert(name, new Packed(new BsonBinary(bytes), null)));
    }

    private Optional<Saved> find(String name) {
        return rows.value(name).map(Packed::bytes).map(bytes -> FORM.decode(rows.prefix() + name, bytes.getData()));
    }
}
