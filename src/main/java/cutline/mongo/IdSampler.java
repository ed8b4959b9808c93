package cutline.mongo;

import cutline.bson.Fields;
import cutline.bson.Ids;
import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.stream.Stream;
import org.bson.BsonBinary;
import org.bson.BsonDocument;
import org.bson.BsonInt64;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;

/**
 * Samples one collection's ids, each as {@code {_id: value}}, by seeking among its record ids. {@code $sample} would abort
 * MongoDB 7.0 and 8.0 at a document with a field named {@code $pt}.
 */
public final class IdSampler {
    private static final String RECORD_ID = "$recordId";

    /** A clustered collection's record ids are bytes, in the order of its ids. This many are read as a number. */
    private static final int POSITION_BYTES = 256;

    /** Record ids, with a record at the first. */
    private record Span(BigInteger first, BigInteger last) {}

    private final Function<BsonDocument, List<byte[]>> find;
    private boolean clustered;

    /** @param find runs a {@code find} with these fields on the collection, and gives at most the first result */
    public IdSampler(Function<BsonDocument, List<byte[]>> find) {
        this.find = find;
    }

    /** Up to {@code count} different ids, in random order. Documents beside gaps in the record ids are likelier. */
    public List<byte[]> random(int count) {
        List<Span> spans = cut(count);
        Collections.shuffle(spans);
        return spans.stream().flatMap(span -> anyIdIn(span).stream()).toList();
    }

    /** The ids that cut the collection into at most {@code parts}, in storage order. The parts may be uneven. */
    public Stream<byte[]> bounds(int parts) {
        return cut(parts).stream().skip(1).flatMap(span -> firstIdIn(span).stream());
    }

    private List<Span> cut(int parts) {
        Deque<Span> open = new ArrayDeque<>();
        end(1).flatMap(first -> end(-1).map(last -> new Span(first, last.max(first))))
                .ifPresent(open::add);
        List<Span> spans = new ArrayList<>();
        while (!open.isEmpty() && open.size() + spans.size() < parts) {
            List<Span> halves = halve(open.remove());
            (halves.size() == 1 ? spans : open).addAll(halves);
        }
        spans.addAll(open);
        spans.sort(Comparator.comparing(Span::first));
        return spans;
    }

    /** One guess hits where record ids are dense. The record after a missed guess would mostly be the same one. */
    private Optional<byte[]> anyIdIn(Span span) {
        if (!clustered) {
            BigInteger guess = BigInteger.valueOf(ThreadLocalRandom.current()
                    .nextLong(span.first().longValue(), span.last().longValue() + 1));
            Optional<byte[]> hit = firstIdIn(new Span(guess, guess));
            if (hit.isPresent()) {
                return hit;
            }
        }
        List<Span> halves = halve(span);
        return halves.size() == 1
                ? firstIdIn(halves.getFirst())
                : anyIdIn(halves.get(ThreadLocalRandom.current().nextInt(2)));
    }

    /** Two spans that each hold a record, or one if there is only one record. An empty end is cut off in growing steps. */
    private List<Span> halve(Span span) {
        BigInteger first = span.first();
        BigInteger last = span.last();
        int shift = 1;
        while (last.compareTo(first) > 0) {
            BigInteger cut = first.add(last.subtract(first).shiftRight(shift));
            Optional<byte[]> next = firstAfter(cut, last);
            if (next.isEmpty()) {
                last = cut;
                shift *= 2;
            } else if (shift == 1) {
                return List.of(new Span(first, cut), new Span(positionOf(next.get()), last));
            } else {
                shift = 1;
            }
        }
        return List.of(new Span(first, first));
    }

    private Optional<byte[]> firstIdIn(Span span) {
        return firstAfter(span.first().subtract(BigInteger.ONE), span.last()).map(Ids::only);
    }

    private Optional<byte[]> firstAfter(BigInteger position, BigInteger last) {
        BsonDocument query = inStorageOrder(1);
        if (position.signum() > 0) {
            query.putAll(
                    Fields.of("$_requestResumeToken", true, "$_startAt", Fields.of(RECORD_ID, recordIdAt(position))));
        }
        return find.apply(query).stream().findFirst().filter(found -> {
            BigInteger at = positionOf(found);
            return at.compareTo(position) > 0 && at.compareTo(last) <= 0;
        });
    }

    private Optional<BigInteger> end(int direction) {
        Optional<byte[]> found = find.apply(inStorageOrder(direction)).stream().findFirst();
        found.ifPresent(record -> clustered = recordIdOf(record).isBinary());
        return found.map(IdSampler::positionOf);
    }

    private static BsonDocument inStorageOrder(int direction) {
        return Fields.of(
                "hint", Fields.of("$natural", direction), "projection", Fields.of("_id", 1), "showRecordId", true);
    }

    private BsonValue recordIdAt(BigInteger position) {
        if (!clustered) {
            return new BsonInt64(position.longValue());
        }
        // A bit in front keeps the leading zeros.
        byte[] bytes = position.setBit(POSITION_BYTES * Byte.SIZE).toByteArray();
        return new BsonBinary(Arrays.copyOfRange(bytes, 1, bytes.length));
    }

    private static BigInteger positionOf(byte[] found) {
        BsonValue recordId = recordIdOf(found);
        return recordId.isBinary()
                ? new BigInteger(1, Arrays.copyOf(recordId.asBinary().getData(), POSITION_BYTES))
                : BigInteger.valueOf(recordId.asNumber().longValue());
    }

    private static BsonValue recordIdOf(byte[] found) {
        return Objects.requireNonNull(new RawBsonDocument(found).get(RECORD_ID));
    }
}
