package cutline.restore;

import com.google.common.base.Splitter;
import com.google.common.collect.Multiset;
import com.google.common.collect.Streams;
import com.mongodb.MongoException;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoCollection;
import cutline.bson.RandomValues;
import cutline.restore.MixedCluster.Kind;
import cutline.restore.MixedCluster.Place;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.bson.BsonBinary;
import org.bson.BsonDocument;
import org.bson.BsonString;

/** A deck of changes to the catalog, each played on a random collection of a kind that it suits. */
final class MixedDdl {
    /**
     * A card is the kinds that it suits, then its commands. {@code @db}, {@code @c} and {@code @ns} name the chosen
     * collection, {@code @new} an unused name, {@code @old} another collection of that database, {@code @n} a shard key
     * value, and {@code @fill} inserts documents into {@code @new}.
     */
    private static final String DECK = """
            PLAIN | {create: '@new', collation: {locale: 'fr', strength: 1}} | @fill
            PLAIN | {create: '@new', clusteredIndex: {key: {_id: 1}, unique: true}} | @fill
            PLAIN | {create: '@new', clusteredIndex: {key: {_id: 1}, unique: true}, collation: {locale: 'de', strength: 2}} | @fill
            PLAIN | {create: '@new', capped: true, size: 30000, max: 25} | @fill
            PLAIN | {create: '@new', timeseries: {timeField: 't', metaField: 'm'}, expireAfterSeconds: 50000}
            PLAIN | {shardCollection: '@db.@new', key: {m: 'hashed'}, timeseries: {timeField: 't', metaField: 'm'}}
            PLAIN | {shardCollection: '@db.@new', key: {k: 'hashed', u: 1}} | @fill
            PLAIN | {shardCollection: '@db.@new', key: {k: 1, u: 1}, unique: true} | @fill
            PLAIN | {createIndexes: '@c', indexes: [{key: {k: 1}, name: 'k', collation: {locale: 'simple'}}]} \
                  | {shardCollection: '@ns', key: {k: 1}, collation: {locale: 'simple'}}
            PLAIN SHARDED SERIES | {create: '@new', viewOn: '@c', pipeline: [{$match: {k: @n}}]}
            VIEW | {collMod: '@c', viewOn: '@old', pipeline: [{$limit: 1@n}]}
            VIEW | {drop: '@c'} | {insert: '@c', documents: [{_id: 1}]}
            PLAIN CAPPED | {drop: '@c'}
            SHARDED | {drop: '@c'} | {shardCollection: '@ns', key: {_id: 'hashed'}}
            SERIES | {drop: '@c'}
            PLAIN CAPPED | {renameCollection: '@ns', to: '@db.@new'}
            SHARDED | {renameCollection: '@ns', to: '@db.@new'}
            PLAIN SHARDED | {renameCollection: '@ns', to: '@db.@old', dropTarget: true}
            PLAIN SHARDED | {renameCollection: '@ns', to: '@db.@new'} | {renameCollection: '@db.@old', to: '@ns'} \
                  | {renameCollection: '@db.@new', to: '@db.@old'}
            PLAIN | {enableSharding: 'spare', primaryShard: '@home'} | {renameCollection: '@ns', to: 'spare.@new'}
            PLAIN | {enableSharding: 'brief'} | {aggregate: '@c', pipeline: [{$limit: 50}, {$out: {db: 'brief', coll: '@new'}}], cursor: {}} \
                  | {movePrimary: 'brief', to: '@shard'}
            PLAIN | {enableSharding: 'brief'} | {aggregate: '@c', pipeline: [{$limit: 5}, {$out: {db: 'brief', coll: '@new'}}], cursor: {}} \
                  | {dropDatabase: 1, $db: 'brief'}
            PLAIN SHARDED | {aggregate: '@c', pipeline: [{$limit: 50}, {$out: '@old'}], cursor: {}}
            SERIES | {aggregate: '@c', pipeline: [{$out: {db: '@db', coll: '@new', timeseries: {timeField: 't', metaField: 'm'}}}], cursor: {}}
            SHARDED | {aggregate: '@c', pipeline: [{$limit: 20}, {$project: {k: 1}}, {$merge: '@new'}], cursor: {}}
            PLAIN | {convertToCapped: '@c', size: 50000}
            CAPPED | {collMod: '@c', cappedMax: 1@n, cappedSize: 20000} | {insert: '@c', documents: [{k: 1}, {k: 2}]}
            CAPPED | {collMod: '@c', cappedMax: 4}
            PLAIN SHARDED | {collMod: '@c', validator: {k: {$gt: 20}}, validationLevel: 'strict'}
            PLAIN SHARDED | {collMod: '@c', validator: {}, changeStreamPreAndPostImages: {enabled: true}}
            SERIES | {collMod: '@c', timeseries: {granularity: 'hours'}}
            SERIES | {collMod: '@c', expireAfterSeconds: 4@n000}
            SERIES | {createIndexes: '@c', indexes: [{key: {'m.site': 1, v: -1}, name: '@new'}]}
            PLAIN | {createIndexes: '@c', indexes: [{key: {u: 1}, name: 'u', unique: true, partialFilterExpression: {u: {$gt: 1000}}}]}
            SHARDED | {createIndexes: '@c', indexes: [{key: {k: 1, u: -1}, name: 'ku', unique: true, sparse: true}]}
            PLAIN | {createIndexes: '@c', indexes: [{key: {u: -1}, name: '@new', sparse: true}]} \
                  | {collMod: '@c', index: {name: '@new', prepareUnique: true}} | {collMod: '@c', index: {name: '@new', unique: true}}
            PLAIN SHARDED | {createIndexes: '@c', indexes: [{key: {t: -1}, name: 'expiry', expireAfterSeconds: 900}]} \
                  | {collMod: '@c', index: {name: 'expiry', expireAfterSeconds: 25}}
            PLAIN SHARDED CAPPED | {createIndexes: '@c', indexes: [{key: {seen: 1}, name: '@new'}]} \
                  | {collMod: '@c', index: {name: '@new', hidden: true}}
            PLAIN SHARDED | {createIndexes: '@c', indexes: [{key: {s: 'text'}, name: 'words', collation: {locale: 'simple'}}, \
                    {key: {g: '2dsphere'}, name: 'globe'}, {key: {'a.$**': 1}, name: 'any'}, {key: {u: 'hashed'}, name: 'hashed'}]}
            PLAIN SHARDED | {dropIndexes: '@c', index: '*'}
            SHARDED | {createIndexes: '@c', indexes: [{key: {k: 1, _id: 1}, name: '@new', collation: {locale: 'simple'}}]} \
                  | {refineCollectionShardKey: '@ns', key: {k: 1, _id: 1}}
            SHARDED | {reshardCollection: '@ns', key: {k: 1}, numInitialChunks: 2, collation: {locale: 'simple'}}
            SHARDED | {updateZoneKeyRange: '@ns', min: {k: 1@n}, max: {k: 200}, zone: 'north'}
            SHARDED | {setAllowMigrations: '@ns', allowMigrations: false}
            SHARDED | {unshardCollection: '@ns', toShard: '@shard'}
            PLAIN CAPPED | {moveCollection: '@ns', toShard: '@shard'}
            PLAIN | {movePrimary: '@db', to: '@shard'}
            PLAIN | {insert: 'system.js', documents: [{_id: '@new', value: @n}]}
            PLAIN | {createRole: '@new', privileges: [], roles: ['read']} | {createUser: '@new', pwd: 'secret', roles: ['@new']}
            PLAIN SHARDED | @huge
            PLAIN | {create: '@new', storageEngine: {wiredTiger: {configString: 'block_compressor=zlib'}}, \
                    indexOptionDefaults: {storageEngine: {wiredTiger: {configString: 'prefix_compression=false'}}}, \
                    validator: {$jsonSchema: {required: ['seen']}}, validationAction: 'warn'} | @fill
            PLAIN SHARDED | {createIndexes: '@c', indexes: [{key: {seen: -1.0, k: {$numberLong: '2'}}, name: 'old', v: 1, background: true, sparse: false}]}
            PLAIN SHARDED | {createIndexes: '@c', indexes: [{key: {k: 1, 'b.$**': 1}, name: 'wide'}, \
                    {key: {g: '2dsphere', k: 1}, name: 'older', '2dsphereIndexVersion': 2}, \
                    {key: {never: 1}, name: 'instant', expireAfterSeconds: 0.0, hidden: true}]}
            PLAIN | {shardCollection: '@db.@new', key: {k: 'hashed'}} | @fill | {dropIndexes: '@new', index: 'k_hashed'}
            PLAIN | {createIndexes: '@new', indexes: [{key: {k: 1, u: 1}, name: 'own', unique: true}]} \
                  | {shardCollection: '@db.@new', key: {k: 1}} | @fill
            PLAIN | {updateZoneKeyRange: '@db.@new', min: {k: 0}, max: {k: 50}, zone: 'south'} \
                  | {shardCollection: '@db.@new', key: {k: 1}} | @fill | {createIndexes: '@new', indexes: [{key: {k: 1, u: 1}, name: 'ku'}]} \
                  | {refineCollectionShardKey: '@db.@new', key: {k: 1, u: 1}} | {dropIndexes: '@new', index: 'k_1'}
            PLAIN | {create: '@new', timeseries: {timeField: 't', metaField: 'm'}, collation: {locale: 'en', strength: 2}} \
                  | {collMod: '@new', timeseries: {bucketMaxSpanSeconds: 7200, bucketRoundingSeconds: 7200}} \
                  | {insert: '@new', documents: [{t: {$date: -5000000}, m: {site: 1}}, {t: {$date: 9000000000000}, m: {site: 'A'}}]}
            PLAIN | {shardCollection: '@db.@new', key: {t: 1}, timeseries: {timeField: 't'}}
            SHARDED | {configureCollectionBalancing: '@ns', chunkSize: 2@n, enableAutoMerger: false}
            PLAIN | @transactionThatCreates
            PLAIN | {create: '@new', timeseries: {timeField: 't', metaField: 'm', bucketMaxSpanSeconds: 60, bucketRoundingSeconds: 60}} \
                  | {shardCollection: '@db.@new', key: {'m.site': 1, t: 1}}
            SERIES | {createIndexes: '@c', indexes: [{key: {t: 1}, name: 'expiry', expireAfterSeconds: 60000, \
                    partialFilterExpression: {'m.site': 1}}]}
            SERIES | {reshardCollection: '@ns', key: {'m.site': 1}, numInitialChunks: 1}
            SHARDED | {reshardCollection: '@ns', key: {_id: 'hashed'}, numInitialChunks: 3, collation: {locale: 'simple'}}
            SHARDED | {update: 'collections', updates: [{q: {_id: '@ns'}, u: {$set: {noBalance: true}}}], $db: 'config'}
            PLAIN | {createIndexes: '@c', indexes: [{key: {u: 1, k: 1}, name: '@new', unique: true, sparse: true}]} \
                  | {collMod: '@c', index: {name: '@new', forceNonUnique: true}}
            PLAIN SHARDED | {createIndexes: '@c', indexes: [{key: {s: 1}, name: '@new', partialFilterExpression: {k: {$lt: 3}}}]} \
                  | {collMod: '@c', index: {name: '@new', prepareUnique: true}}
            """;

    private static final Pattern FOR_ADMIN = Pattern.compile(
            "\\{(\\w+Collection(ShardKey)?|enableSharding|movePrimary|configureCollectionBalancing|updateZoneKeyRange|setAllowMigrations):.*");
    /** The last is the card that leaves a collection over its cap, which a deck for 7.0 does without. */
    private static final Pattern NEEDS_VERSION_8 = Pattern.compile("unshardCollection|moveCollection|cappedMax: 4}");

    private static final int TRIES = 6;
    private static final int FILL = 40;
    private static final int HUGE_DOCUMENT_BYTES = 6 << 20;

    private final MixedCluster cluster;
    private final RandomValues values;
    private final MixedWrites writes;
    private int names;

    MixedDdl(MixedCluster cluster, Random random, Multiset<String> accepted) {
        this.cluster = cluster;
        this.values = new RandomValues(random);
        this.writes = new MixedWrites(cluster, random, accepted);
    }

    List<String> shuffledDeck() {
        List<String> cards = new ArrayList<>(DECK.lines()
                .filter(card ->
                        !cluster.isVersion7() || !NEEDS_VERSION_8.matcher(card).find())
                .toList());
        Collections.shuffle(cards, values.random());
        return cards;
    }

    /** Tries a few collections until the server accepts the whole card. Returns what happened, for the test's output. */
    Played play(String card) {
        List<String> parts = Splitter.on('|').trimResults().splitToList(card);
        Set<Kind> kinds = Splitter.on(' ')
                .splitToStream(parts.getFirst())
                .map(Kind::valueOf)
                .collect(Collectors.toSet());
        Played played = new Played(false, "no collection suits " + card);
        for (int i = 0;
                i < TRIES && !played.accepted() && !cluster.places(kinds).isEmpty();
                i++) {
            played = playOn(values.oneOf(cluster.places(kinds)), parts.subList(1, parts.size()));
            cluster.relist();
        }
        return played;
    }

    record Played(boolean accepted, String description) {}

    private Played playOn(Place place, List<String> templates) {
        String fresh = "n" + names++;
        List<String> commands = filledIn(templates, place, fresh);
        if (wouldHangTheServer(place, commands) || commands.stream().anyMatch(this::wouldAbortTheServer)) {
            return new Played(false, place.namespace() + " " + commands + " was left out");
        }
        try {
            for (String command : commands) {
                switch (command) {
                    case "@fill" ->
                        Menagerie.collection(cluster.client(), place.db(), fresh)
                                .insertMany(writes.documents(FILL));
                    case "@huge" ->
                        commitHugeTransaction(Menagerie.collection(cluster.client(), place.db(), place.name()));
                    case "@transactionThatCreates" ->
                        createInTransaction(Menagerie.collection(cluster.client(), place.db(), fresh));
                    default -> run(place.db(), command);
                }
            }
            return new Played(true, place.namespace() + " " + commands);
        } catch (MongoException e) {
            return new Played(false, place.namespace() + " " + commands + " was refused with error " + e.getCode());
        }
    }

    /** A rename across databases copies, and for ever retries the duplicates that a {@code prepareUnique} index holds. */
    private boolean wouldHangTheServer(Place place, List<String> commands) {
        return commands.stream().anyMatch(command -> command.contains("to: 'spare."))
                && Streams.stream(Menagerie.collection(cluster.client(), place.db(), place.name())
                                .listIndexes(BsonDocument.class))
                        .anyMatch(index -> index.containsKey("prepareUnique"));
    }

    /**
     * A server aborts in {@code movePrimary} if a capped collection holds more than its cap. An update that lengthens a
     * document can bring that about, so the writers are kept from that database's capped collections for this card.
     */
    private boolean wouldAbortTheServer(String command) {
        List<Place> cloned = cluster.places(EnumSet.of(Kind.CAPPED)).stream()
                .filter(capped -> command.startsWith("{movePrimary: '" + capped.db() + "'"))
                .toList();
        if (cloned.isEmpty()) {
            return false;
        }
        cluster.withhold(cloned);
        return cloned.stream().anyMatch(this::isOverItsCap);
    }

    private boolean isOverItsCap(Place capped) {
        BsonDocument stats = Menagerie.run(cluster.client(), capped.db(), "{collStats: '%s'}".formatted(capped.name()));
        ToLongFunction<String> figure = name -> stats.getNumber(name).longValue();
        return figure.applyAsLong("size") > figure.applyAsLong("maxSize")
                || (figure.applyAsLong("max") > 0 && figure.applyAsLong("count") > figure.applyAsLong("max"));
    }

    private List<String> filledIn(List<String> templates, Place place, String fresh) {
        String old = values.oneOf(cluster.places(EnumSet.of(Kind.PLAIN, Kind.SHARDED, place.kind())).stream()
                        .filter(other -> other.db().equals(place.db()))
                        .toList())
                .name();
        String home = cluster.config("databases")
                .distinct("primary", BsonDocument.parse("{_id: '%s'}".formatted(place.db())), String.class)
                .first();
        String shard = values.oneOf(cluster.shards());
        String number = Integer.toString(values.random().nextInt(10));
        return templates.stream()
                .map(template -> template.replace("@new", fresh)
                        .replace("@ns", place.namespace())
                        .replace("@n", number)
                        .replace("@db", place.db())
                        .replace("@c", place.name())
                        .replace("@old", old)
                        .replace("@home", home)
                        .replace("@shard", shard))
                .toList();
    }

    private void run(String db, String text) {
        BsonDocument command = BsonDocument.parse(text);
        String usual = FOR_ADMIN.matcher(text).matches() ? "admin" : db;
        String chosen =
                command.containsKey("$db") ? command.remove("$db").asString().getValue() : usual;
        // No move has the empty namespace.
        Lock key = cluster.shardKeys.get(
                command.getString("reshardCollection", new BsonString("")).getValue());
        key.lock();
        try {
            cluster.client().getDatabase(chosen).runCommand(command);
        } finally {
            key.unlock();
        }
    }

    private void createInTransaction(MongoCollection<BsonDocument> target) {
        try (ClientSession session = cluster.client().startSession()) {
            session.startTransaction();
            target.createIndex(session, BsonDocument.parse("{k: 1, s: -1}"));
            target.insertMany(session, writes.documents(FILL));
            session.commitTransaction();
        }
    }

    /** Over 16 MB, so it is logged in several entries. The documents shrink again, to keep later restores short. */
    private void commitHugeTransaction(MongoCollection<BsonDocument> target) {
        List<BsonDocument> documents = writes.documents(4);
        try (ClientSession session = cluster.client().startSession()) {
            session.withTransaction(() -> {
                documents.forEach(document -> target.insertOne(
                        session, document.append("scan", new BsonBinary(new byte[HUGE_DOCUMENT_BYTES]))));
                return true;
            });
        }
        target.updateMany(BsonDocument.parse("{scan: {$exists: true}}"), BsonDocument.parse("{$unset: {scan: 1}}"));
    }
}
