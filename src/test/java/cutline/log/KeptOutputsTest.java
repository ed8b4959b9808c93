package cutline.log;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.ClusterTime;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.fold.CatalogEdit;
import cutline.fold.CatalogEntry;
import cutline.oplog.ExcludedNames;
import cutline.run.Key;
import cutline.run.Version;
import cutline.run.Version.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;

class KeptOutputsTest {
    private static final ExcludedNames EXCLUDED = new ExcludedNames(1, List.of("shop.cards"));
    private static final UUID OUTPUT = UUID.randomUUID();
    private static final CatalogEntry WORKING =
            new CatalogEntry("shop", "tmp.agg_out." + OUTPUT, OUTPUT, new BsonDocument(), List.of());
    private static final Version CREATE = new Version(WORKING.key(), at(1), 0, Kind.INSERT, WORKING.toBytes());
    private static final Version WRITE =
            new Version(Key.of(OUTPUT, new byte[] {1}), at(2), 0, Kind.INSERT, new byte[0]);
    private static final Version MARK = CatalogEdit.exclusion(OUTPUT, at(2), 0);

    private boolean isInOplog = true;

    @Test
    void aNewHolderLogsItAgainUnlessTheStoreShowsItWhole() {
        assertThat(logged(List.of(), rename("report")))
                .containsExactly("INSERT at 3, 0", "REPLACE at 3, 1", "DDL at 3, 2");
        assertThat(logged(List.of(WORKING), rename("report"))).containsExactly("DDL at 3, 0");
    }

    @Test
    void oneThatWasStoredAsItCameIsNotLoggedTwice() {
        assertThat(logged(List.of(), CREATE, WRITE, rename("report"))).hasSize(3);
    }

    @Test
    void theMarkStaysIfTheNameIsExcludedOrTheOplogHasMovedOn() {
        assertThat(logged(List.of(), CREATE, MARK, rename("report"))).contains("REPLACE at 3, 1");
        assertThat(logged(List.of(), CREATE, MARK, rename("cards"))).hasSize(3);
        isInOplog = false;
        assertThat(logged(List.of(), CREATE, MARK, rename("report"))).hasSize(3);
    }

    private List<String> logged(List<CatalogEntry> unmarked, Version... decoded) {
        KeptOutputs outputs = new KeptOutputs(EXCLUDED, unmarked, (_, _, out) -> {
            if (isInOplog) {
                List.of(CREATE, WRITE).forEach(out);
            }
            return isInOplog;
        });
        List<String> logged = new ArrayList<>();
        for (Version version : decoded) {
            outputs.accept(
                    version,
                    each -> logged.add(each.kind() + " at " + each.time().seconds() + ", " + each.ordinal()));
        }
        return logged;
    }

    private static Version rename(String name) {
        BsonDocument command = Fields.of("renameCollection", WORKING.namespace(), "to", "shop." + name);
        return new Version(
                WORKING.key(), at(3), 0, Kind.DDL, RawDocument.of(command).copy());
    }

    private static ClusterTime at(int second) {
        return ClusterTime.of(second, 0);
    }
}
