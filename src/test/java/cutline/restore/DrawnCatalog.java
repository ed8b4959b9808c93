package cutline.restore;

import com.mongodb.MongoServerException;
import com.mongodb.client.MongoClient;
import com.mongodb.client.model.Filters;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Draws one database's collections, views, indexes and scripts, and then a second catalog from the first. So few names
 * are used that they change kind and refer to each other. The server decides what is possible: what it refuses is left out.
 */
final class DrawnCatalog {
    static final List<String> NAMES = List.of("a", "b", "c", "d", "e", "a ", "*");

    private static final int DOCUMENTS = 12;
    private static final String FRENCH = "collation: {locale: 'fr', strength: 2}";
    private static final String SERIES = "timeseries: {timeField: 'at', metaField: 'k'}";
    /** Long enough that nothing expires. */
    private static final int YEARS = 900_000_000;

    private static final List<String> OPTIONS = List.of(
            "",
            "",
            FRENCH,
            "validator: {k: {$gte: 0}}, validationLevel: 'moderate'",
            "capped: true, size: 65536, max: 10",
            "clusteredIndex: {key: {_id: 1}, unique: true}",
            "clusteredIndex: {key: {_id: 1}, unique: true}, expireAfterSeconds: " + YEARS,
            "changeStreamPreAndPostImages: {enabled: true}",
            SERIES,
            SERIES + ", " + FRENCH,
            SERIES + ", expireAfterSeconds: " + YEARS);

    private static final List<String> INDEXES = List.of(
            "key: {k: 1}",
            "key: {k: 1, at: 1}",
            "key: {k: 1, u: 1}, unique: true",
            "key: {u: -1}, sparse: true",
            "key: {u: 1}, partialFilterExpression: {k: {$gt: 3}}",
            "key: {at: 1}, expireAfterSeconds: " + YEARS,
            "key: {at: -1}, partialFilterExpression: {k: 1}, expireAfterSeconds: " + YEARS,
            "key: {s: 'text'}",
            "key: {s: 'hashed'}",
            "key: {s: 1}, collation: {locale: 'de'}",
            "key: {g: '2d'}, min: -20, max: 20",
            "key: {k: 1, g: '2dsphere'}",
            "key: {'$**': 1}");
    private static final List<String> INDEX_NAMES = List.of("x", "y", "z", "k_1");

    private final MongoClient client;
    private final Random random;
    private final String db;
    private final List<String> shards;
    /** What the server accepted. */
    private final List<String> commands = new ArrayList<>();

    private int nextId;

    /** {@code shards} is empty for a plain replica set. */
    DrawnCatalog(MongoClient client, Random random, String db, List<String> shards) {
        this.client = client;
        this.random = random;
        this.db = db;
        this.shards = shards;
    }

    void draw() {
        if (!shards.isEmpty()) {
            admin("{enableSharding: '%s', primaryShard: '%s'}".formatted(db, any(shards)));
        }
        NAMES.forEach(this::create);
        changeScripts();
    }

    void change() {
        for (String name : NAMES) {
            switch (random.nextInt(8)) {
                case 0, 1 -> {
                    run("{drop: '%s'}".formatted(name));
                    create(name);
                }
                case 2 ->
                    admin("{renameCollection: '%s.%s', to: '%s.%s', dropTarget: true}"
                            .formatted(db, name, db, any(NAMES)));
                case 3 -> changeOptions(name);
                default -> {
                    for (int changes = random.nextInt(4); changes > 0; changes--) {
                        changeIndex(name);
                    }
                    if (random.nextBoolean()) {
                        changeDocuments(name);
                    }
                }
            }
        }
        changeScripts();
    }

    private void create(String name) {
        int kind = random.nextInt(10);
        if (kind == 0) {
            return;
        }
        if (kind < 4) {
            run("{create: '%s', %s, %s}".formatted(name, view(), random.nextInt(4) == 0 ? FRENCH : ""));
            return;
        }
        if (!run("{create: '%s', %s}".formatted(name, any(OPTIONS)))) {
            return;
        }
        if (random.nextInt(3) == 0) {
            shard(name);
        }
        for (int indexes = random.nextInt(4); indexes > 0; indexes--) {
            createIndex(name);
        }
        insert(name, DOCUMENTS);
    }

    private String view() {
        String stage = any(List.of(
                "",
                "{$match: {k: {$gt: %d}}}".formatted(random.nextInt(3)),
                "{$lookup: {from: '%s', localField: 'k', foreignField: 'k', as: 'j'}}".formatted(any(NAMES)),
                "{$unionWith: '%s'}".formatted(any(NAMES))));
        return "viewOn: '%s', pipeline: [%s]".formatted(any(NAMES), stage);
    }

    private void shard(String name) {
        String key = any(List.of("{k: 1}", "{k: 1}", "{k: 'hashed'}", "{_id: 'hashed'}"));
        if (!shards.isEmpty()
                && admin("{shardCollection: '%s.%s', key: %s, collation: {locale: 'simple'}}"
                        .formatted(db, name, key))) {
            moveRange(name);
            changeZone(name);
        }
    }

    private void moveRange(String name) {
        admin("{moveRange: '%s.%s', min: {k: 5}, max: {k: {$maxKey: 1}}, toShard: '%s', waitForDelete: true}"
                .formatted(db, name, any(shards)));
    }

    /** Every shard is in the zone, so the balancer has nothing to do. */
    private void changeZone(String name) {
        admin("{updateZoneKeyRange: '%s.%s', min: {k: 5}, max: {k: {$maxKey: 1}}, zone: %s}"
                .formatted(db, name, random.nextBoolean() ? "'anywhere'" : "null"));
    }

    private void changeOptions(String name) {
        run("{collMod: '%s', %s}".formatted(name, view()));
        run("{collMod: '%s', %s}"
                .formatted(
                        name,
                        any(List.of(
                                "validator: {u: {$exists: true}}",
                                "cappedMax: 5",
                                "expireAfterSeconds: 'off'",
                                "expireAfterSeconds: " + (YEARS + 1),
                                "timeseries: {granularity: 'hours'}"))));
    }

    private void changeIndex(String name) {
        String index = any(INDEX_NAMES);
        switch (random.nextInt(5)) {
            case 0 -> run("{dropIndexes: '%s', index: '%s'}".formatted(name, index));
            case 1 ->
                run("{collMod: '%s', index: {name: '%s', hidden: %b}}".formatted(name, index, random.nextInt(3) > 0));
            case 2 ->
                run("{collMod: '%s', index: {name: '%s', expireAfterSeconds: %d}}".formatted(name, index, YEARS + 1));
            case 3 -> {
                if (isSharded(name)) {
                    moveRange(name);
                    changeZone(name);
                }
            }
            default -> createIndex(name);
        }
    }

    private boolean isSharded(String name) {
        return Menagerie.collection(client, "config", "collections").countDocuments(Filters.eq(db + "." + name)) > 0;
    }

    private void createIndex(String name) {
        run("{createIndexes: '%s', indexes: [{name: '%s', %s, hidden: %b}]}"
                .formatted(name, any(INDEX_NAMES), any(INDEXES), random.nextInt(4) == 0)
                .replace(", hidden: false", ""));
    }

    private void changeDocuments(String name) {
        run("{delete: '%s', deletes: [{q: {k: %d}, limit: 0}]}".formatted(name, random.nextInt(10)));
        run("{update: '%s', updates: [{q: {k: %d}, u: {$set: {s: 'autre'}}, multi: true}]}"
                .formatted(name, random.nextInt(10)));
        insert(name, 2);
    }

    private void insert(String name, int count) {
        List<String> documents = new ArrayList<>();
        for (int i = 0; i < count; i++, nextId++) {
            documents.add("{_id: %d, k: %d, u: %d, s: 'côte', g: [1, 2], at: {$date: '2026-01-01T00:00:00Z'}}"
                    .formatted(nextId, nextId % 10, nextId));
        }
        attempt(db, "{insert: '%s', documents: %s}".formatted(name, documents));
    }

    private void changeScripts() {
        switch (random.nextInt(4)) {
            case 0 -> run("{insert: 'system.js', documents: [{_id: 'f%d', value: 1}]}".formatted(nextId++));
            case 1 -> run("{drop: 'system.js'}");
            default -> {}
        }
    }

    private <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private boolean run(String command) {
        return attempt(db, command) && commands.add(command);
    }

    private boolean admin(String command) {
        return attempt("admin", command) && commands.add(command);
    }

    private boolean attempt(String database, String command) {
        try {
            Menagerie.run(client, database, command);
            return true;
        } catch (MongoServerException refused) {
            return false;
        }
    }

    @Override
    public String toString() {
        return db + ":\n  " + String.join("\n  ", commands);
    }
}
