package cutline.fold;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.Lossless;
import cutline.bson.Fields;
import cutline.past.CatalogSummary;
import cutline.past.CollectionAt;
import java.util.List;
import java.util.UUID;
import org.bson.BsonDocument;
import org.bson.RawBsonDocument;
import org.junit.jupiter.api.Test;

class CatalogEntryTest {
    @Test
    void collectionsWithOneLargeSchemaShareItsBytes() {
        BsonDocument properties = new BsonDocument();
        for (int i = 0; i < 150; i++) {
            properties.put("field" + i, BsonDocument.parse("{bsonType: ['string', 'null'], maxLength: 200}"));
        }
        BsonDocument options = Fields.of("validator", Fields.of("$jsonSchema", Fields.of("properties", properties)));

        CatalogEntry one = stored(1, options);
        CatalogEntry other = stored(2, options);

        assertThat(one.options().getDocument("validator") instanceof RawBsonDocument)
                .isTrue();
        assertThat(one.options().get("validator")).isSameAs(other.options().get("validator"));
        CollectionAt.Part part = new CollectionAt.Part("rs", one.uuid());
        assertThat(new CatalogSummary.Entry("shop", "t", options, List.of(), null, null, part)
                        .options()
                        .get("validator"))
                .isSameAs(one.options().get("validator"));
        assertThat(Lossless.encode(one.options())).isEqualTo(Lossless.encode(options));
        assertThat(Definitions.differentOption(one.options(), options)).isEmpty();
    }

    private static CatalogEntry stored(int tenant, BsonDocument options) {
        return CatalogEntry.fromBytes(
                new CatalogEntry("shop", "tenant" + tenant, new UUID(tenant, 1), options, List.of()).toBytes());
    }
}
