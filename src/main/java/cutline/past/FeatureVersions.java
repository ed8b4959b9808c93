package cutline.past;

import com.google.common.base.Splitter;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import cutline.archive.ArchiveView;
import cutline.archive.GroupView;
import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.bson.RawDocument;
import cutline.bson.SortKey;
import cutline.fold.Fold;
import cutline.run.Key;
import cutline.run.RunReader;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonString;

/** The feature compatibility version that a cluster had at each stored time. MongoDB's data cannot go to a lower one. */
public final class FeatureVersions {
    public static final String COLLECTION = "admin.system.version";
    static final BsonString ID = new BsonString("featureCompatibilityVersion");

    private FeatureVersions() {}

    /** Of a document of {@link #COLLECTION}. Part-way through a change it is the higher one. */
    static String in(BsonDocument document) {
        return document.getString("previousVersion", document.getString("targetVersion", document.getString("version")))
                .getValue();
    }

    /** Of all the documents of {@link #COLLECTION}. */
    public static Optional<String> among(Stream<BsonDocument> documents) {
        return documents
                .filter(document -> ID.equals(document.get("_id")))
                .map(FeatureVersions::in)
                .findAny();
    }

    public static boolean isNewer(String version, String other) {
        return Arrays.compare(numbers(version), numbers(other)) > 0;
    }

    /** The parts of {@code spans}, which must be restorable, whose version is newer than {@code target}. */
    public static List<Span> newerThan(String target, ArchiveView view, List<Span> spans) {
        RangeSet<ClusterTime> newer = TreeRangeSet.create();
        RunReader reader = new RunReader(view.store());
        GroupView leader = view.ledger()
                .leadingGroup()
                .flatMap(group -> view.group(group.id()))
                .orElseThrow();
        for (Span span : spans) {
            // Each fold shows the versions back to its base's time.
            for (ClusterTime end = span.to(); !end.isBefore(span.from()); ) {
                ClusterTime start = leader.keptBaseAt(end).isPresent()
                        ? end
                        : leader.coverage().baseFor(end).orElseThrow().time().max(span.from());
                GroupAt state = new GroupAt(reader, leader.sourcesAt(end));
                for (Fold.State each : statesOfDocument(state)) {
                    Range<ClusterTime> from =
                            Range.closedOpen(each.cause().time().max(start), end.next());
                    byte[] document = each.document();
                    if (document != null && isNewer(in(RawDocument.of(document).decode()), target)) {
                        newer.add(from);
                    } else {
                        newer.remove(from);
                    }
                }
                end = start.previous();
            }
        }
        return Span.allOf(newer);
    }

    private static List<Fold.State> statesOfDocument(GroupAt state) {
        return state.catalog().stream()
                .filter(entry -> entry.namespace().equals(COLLECTION))
                .flatMap(entry -> state.states(List.of(Key.of(entry.uuid(), SortKey.of(ID)))).toList().stream())
                .toList();
    }

    private static int[] numbers(String version) {
        return Splitter.on('.')
                .splitToStream(version)
                .mapToInt(Integer::parseInt)
                .toArray();
    }
}
