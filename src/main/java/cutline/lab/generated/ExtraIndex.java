package cutline.lab.generated;

import com.google.common.base.Ascii;
import cutline.bson.Fields;
import cutline.lab.load.ShipmentDocuments;
import java.util.List;
import java.util.SplittableRandom;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonDouble;

/** An index of a costly kind that a {@link GeneratedStore} can have, with a query that tests it. */
public enum ExtraIndex {
    COLLATED(
            "key: {'to.name': 1}, collation: {locale: 'en', caseLevel: false, caseFirst: 'off', strength: 2,"
                    + " numericOrdering: false, alternate: 'non-ignorable', maxVariable: 'punct',"
                    + " normalization: false, backwards: false, version: '57.1'}",
            "{'to.name': {$gte: 'M', $lt: 'MF'}}"),
    POINT(
            "key: {place: '2dsphere'}, '2dsphereIndexVersion': 3",
            "{place: {$geoWithin: {$centerSphere: [[10, 50], 0.02]}}}"),
    FLAT("key: {spot: '2d'}", "{spot: {$geoWithin: {$box: [[9, 49], [11, 51]]}}}"),
    SUBTREE("key: {'items.$**': 1}", "{'items.sku': {$gte: 'm', $lt: 'mf'}}"),
    WILDCARD("key: {'$**': 1}", "{weightKg: 12.5}"),
    TEXT(
            "key: {_fts: 'text', _ftsx: 1}, weights: {notes: 1}, default_language: 'english',"
                    + " language_override: 'language', textIndexVersion: 3",
            "{notes: /\\b" + ShipmentDocuments.word(ExtraIndex.SOUGHT_WORD) + "\\b/}"),
    POLYGON(
            "key: {zone: '2dsphere'}, '2dsphereIndexVersion': 3",
            "{customer: {$lt: 2500}, zone: {$geoIntersects: {$geometry: {type: 'Polygon',"
                    + " coordinates: [[[8, 48], [12, 48], [12, 52], [8, 48]]]}}}}");

    private static final int SOUGHT_WORD = 700;
    /** About a kilometre. */
    private static final double ZONE_DEGREES = 0.01;

    private final String definition;
    private final String filter;

    ExtraIndex(String definition, String filter) {
        this.definition = definition;
        this.filter = filter;
    }

    /** Its name, and its word in a {@link StoreShape}. */
    @Override
    public String toString() {
        return Ascii.toLowerCase(name());
    }

    public BsonDocument spec() {
        return BsonDocument.parse("{v: 2, name: '" + this + "', " + definition + "}");
    }

    /** Matches about one document in a hundred, and needs no index. */
    public BsonDocument filter() {
        return BsonDocument.parse(filter);
    }

    /** The fields of a {@code count} that finds the documents of {@link #filter} through this index. */
    public BsonDocument throughIndex() {
        return this == TEXT
                ? Fields.of(
                        "query", filter().append("$text", Fields.of("$search", ShipmentDocuments.word(SOUGHT_WORD))))
                : Fields.of("query", filter(), "hint", toString());
    }

    /** Gives a shipment the place in Europe that this index reads, if it reads one. */
    void addField(BsonDocument shipment, long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        double east = random.nextDouble(0, 25);
        double north = random.nextDouble(40, 60);
        BsonArray corner = pair(east, north);
        switch (this) {
            case POINT -> shipment.put("place", Fields.of("type", "Point", "coordinates", corner));
            case FLAT -> shipment.put("spot", corner);
            case POLYGON -> {
                BsonArray ring = new BsonArray(List.of(
                        corner,
                        pair(east + ZONE_DEGREES, north),
                        pair(east + ZONE_DEGREES, north + ZONE_DEGREES),
                        pair(east, north + ZONE_DEGREES),
                        corner));
                shipment.put("zone", Fields.of("type", "Polygon", "coordinates", new BsonArray(List.of(ring))));
            }
            default -> {}
        }
    }

    private static BsonArray pair(double east, double north) {
        return new BsonArray(List.of(new BsonDouble(east), new BsonDouble(north)));
    }
}
