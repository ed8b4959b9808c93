package cutline.filter;

import cutline.bson.RawDocument;
import java.util.function.Predicate;
import org.bson.BsonDocument;

/**
 * A compiled filter. Thread-safe. It is right only where the collection or index has no collation.
 *
 * <p>It knows {@code $eq $ne $gt $gte $lt $lte $in $nin $all $exists $type $size $elemMatch $not $and $or $nor} and
 * {@code $comment}, on dotted paths, through arrays and by position.
 */
public final class Filter {
    private final Predicate<RawDocument> test;

    private Filter(BsonDocument filter, UndefinedRule undefined) {
        test = new FilterCompiler(undefined).compile(RawDocument.of(filter));
    }

    /**
     * @param serverVersion as {@code buildInfo} gives it
     * @throws UnknownFilter if it has anything else
     */
    public static Filter of(BsonDocument filter, String serverVersion) {
        return new Filter(filter, UndefinedRule.of(serverVersion));
    }

    /** For every supported server at once. Where their answers could differ, {@link #matches} throws {@link UnknownFilter}. */
    public static Filter ofAnyServer(BsonDocument filter) {
        return new Filter(filter, UndefinedRule.UNKNOWN);
    }

    public boolean matches(RawDocument document) {
        return test.test(document);
    }
}
