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

    public record Packed(BsonBinary bytes) {}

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

    public void savePresent(ClusterAt present, List<UUID> kept) {
        save(Long.toString(present.time().value()), new Saved(CatalogSummary.of(present), kept));
    }

    public Optional<Saved> present(ClusterTime horizon) {
        return find(Long.toString(horizon.value()));
    }

    public void discard() {
        rows.deleteAll();
    }

    private void save(String name, Saved saved) {
        if (saved.outline().optionBytes() > MOST_BYTES) {
            return; // It would be encoded whole in memory before it is compressed.
        }
        FORM.encodeWithin(MOST_BYTES, saved).ifPresent(bytes -> rows.insert(name, new Packed(new BsonBinary(bytes))));
    }

    private Optional<Saved> find(String name) {
        return rows.value(name)
                .map(packed -> FORM.decode(rows.prefix() + name, packed.bytes().getData()));
    }
}
