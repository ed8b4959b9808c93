package cutline.local;

import cutline.past.Name;

/**
 * The documents of one shard whose {@code _id} another shard's document has taken in {@code collection}. Shards do not
 * compare ids, and one server cannot hold both under one name.
 */
public record Twins(Name collection, String shard) {
    static final String DATABASE = "cutline_twins";

    public Name keptIn() {
        return new Name(DATABASE, collection.visible() + "." + shard);
    }
}
