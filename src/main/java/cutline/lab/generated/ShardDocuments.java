package cutline.lab.generated;

import cutline.bson.Field;
import cutline.bson.Fields;
import cutline.bson.HashedKey;
import cutline.bson.RawDocument;
import cutline.bson.SortKey;
import cutline.lab.generated.ClusterShape.Contents;
import cutline.lab.load.ShipmentDocuments;
import cutline.lab.load.Tollmere;
import cutline.run.Key;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.bson.BsonArray;
import org.bson.BsonDateTime;
import org.bson.BsonDocument;
import org.bson.BsonObjectId;
import org.bson.BsonString;
import org.bson.types.ObjectId;

/**
 * One shard's numbered shipments, fast enough for billions. Each is one of 65,536 bodies, with its own id and indexed fields
 * written into it. That is far more than a block or a page holds, so they compress as if all were new. Ids ascend with the numbers.
 */
final class ShardDocuments {
    private static final int BODIES = 1 << 16;
    private static final int FIRST_SECOND = 1_700_000_000;
    private static final int CUSTOMERS = 50_000;
    private static final int SCANS = 6;
    private static final int NUMBERS_AT_ONCE = 1 << 16;
    private static final byte[] ID_ALONE = RawDocument.of(
                    Fields.of("_id", new BsonObjectId(new ObjectId(new byte[12]))))
            .copy();
    private static final int ID_AT = RawDocument.of(ID_ALONE).first().valueStart();
    /** After a string's length, and "TM". */
    private static final int DIGITS_AFTER = Integer.BYTES + 2;

    private final ClusterShape shape;
    private final int shard;
    private final List<Body> bodies;
    /** With a hashed key: by document, the last bytes of its id, which put its hash into this shard's range. */
    private final char[] salts;

    private record Body(byte[] bytes, int trackingAt, int customerAt, int bookedAt) {
        static Body of(BsonDocument shipment) {
            RawDocument raw = RawDocument.of(RawDocument.of(shipment).copy());
            return new Body(
                    raw.bytes(),
                    raw.require("tracking").valueStart() + DIGITS_AFTER,
                    raw.require("customer").valueStart(),
                    raw.require("bookedAt").valueStart());
        }
    }

    ShardDocuments(ClusterShape shape, int shard, int mostDocuments) {
        this.shape = shape;
        this.shard = shard;
        Tollmere data = Tollmere.of(shard, BODIES);
        this.bodies = IntStream.range(0, shape.contents() == Contents.SMALL ? 1 : Math.min(BODIES, mostDocuments))
                .parallel()
                .mapToObj(number -> Body.of(body(data, number)))
                .toList();
        this.salts = new char[shape.hashed() ? mostDocuments : 0];
        IntStream.range(0, Math.ceilDiv(salts.length, NUMBERS_AT_ONCE))
                .parallel()
                .forEach(part -> findSalts(part * NUMBERS_AT_ONCE));
    }

    /** With a ranged key, no id of the shard is lower. */
    static BsonObjectId firstId(int shard) {
        return new BsonObjectId(new ObjectId(
                ByteBuffer.allocate(12).putInt(FIRST_SECOND + shard).array()));
    }

    int meanBytes() {
        return (int)
                bodies.stream().mapToInt(body -> body.bytes().length).average().orElseThrow();
    }

    /** As a document with no other field. */
    byte[] id(int number) {
        return withId(ID_ALONE, number);
    }

    Key key(int number) {
        return Key.of(GeneratedStore.COLLECTION.uuid(), SortKey.ofId(id(number)));
    }

    /** Before any update. */
    byte[] document(int number, int generation) {
        SplittableRandom random = new SplittableRandom((long) shard << 52 ^ (long) generation << 32 ^ number);
        Body body = bodies.get(random.nextInt(bodies.size()));
        boolean isSmall = shape.contents() == Contents.SMALL;
        // Reversed bits scatter neighbours over the whole index, as chance does, and leave its sorted keys dense.
        String tracking = isSmall
                ? HexFormat.of().toHexDigits(Integer.reverse(number))
                : HexFormat.of().toHexDigits(random.nextLong());
        return ByteBuffer.wrap(withId(body.bytes(), number))
                .order(ByteOrder.LITTLE_ENDIAN)
                .put(body.trackingAt(), tracking.getBytes(StandardCharsets.US_ASCII))
                .putInt(body.customerAt(), isSmall ? (number + generation) % CUSTOMERS : random.nextInt(CUSTOMERS))
                .putLong(body.bookedAt(), (FIRST_SECOND + (long) (isSmall ? number / CUSTOMERS : number)) * 1_000)
                .array();
    }

    private byte[] withId(byte[] template, int number) {
        return ByteBuffer.wrap(template.clone())
                .putInt(ID_AT, FIRST_SECOND + shard)
                .putLong(
                        ID_AT + Integer.BYTES,
                        shape.hashed() ? (long) number << Character.SIZE | salts[number] : number)
                .array();
    }

    private void findSalts(int from) {
        HashedKey hasher = new HashedKey();
        long lowest = shape.firstHash(shard);
        long highest = shard + 1 == shape.shards() ? Long.MAX_VALUE : shape.firstHash(shard + 1) - 1;
        for (int number = from; number < Math.min(salts.length, from + NUMBERS_AT_ONCE); number++) {
            for (; ; salts[number]++) {
                Field id = RawDocument.of(id(number)).first();
                long hash = hasher.hash(id);
                if (lowest <= hash && hash <= highest) {
                    break;
                }
            }
        }
    }

    private BsonDocument body(Tollmere data, int number) {
        BsonDocument shipment = ShipmentDocuments.shipment(data, number);
        shipment.put("tracking", new BsonString("TM" + "0".repeat(shape.contents() == Contents.SMALL ? 8 : 16)));
        switch (shape.contents()) {
            case USUAL -> {}
            case SMALL -> shipment.keySet().removeAll(List.of("weightKg", "to", "items", "label", "notes"));
            case COMPRESSIBLE -> {
                shipment.keySet().removeAll(List.of("label", "notes"));
                shipment.put("scans", scans(new SplittableRandom(number)));
            }
        }
        return shipment;
    }

    private static BsonArray scans(SplittableRandom random) {
        return new BsonArray(IntStream.range(0, SCANS)
                .mapToObj(_ -> Fields.of(
                        "scannedAt",
                        new BsonDateTime((FIRST_SECOND + random.nextLong(1_000_000)) * 1_000),
                        "scanner",
                        "handheld-" + random.nextInt(400),
                        "town",
                        ShipmentDocuments.word(ShipmentDocuments.zipf(random, 500)),
                        "outcome",
                        random.nextInt(10) == 0 ? "held for inspection" : "passed on to the next leg"))
                .toList());
    }
}
