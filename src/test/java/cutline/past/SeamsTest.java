package cutline.past;

import static cutline.compaction.ModelGroup.PLAIN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.archive.Archive;
import cutline.archive.Span;
import cutline.archive.Withdrawal;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.compaction.Compactor;
import cutline.compaction.ModelGroup;
import cutline.diff.CollectionHistory;
import cutline.inspect.History;
import cutline.inspect.Revision;
import cutline.run.RunReader;
import cutline.store.MemoryStore;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.bson.BsonValue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What readers of the log make of a copy within their span. */
class SeamsTest {
    private final MemoryStore store = new MemoryStore();
    private final Archive archive = new Archive(store);
    private final RunReader reader = new RunReader(store);
    private final ModelGroup group = new ModelGroup(archive, PLAIN, new Random(1), 20);
    private ClusterTime start;

    @BeforeEach
    void takeAFirstBackup() {
        group.done("first", group.copy("first", 1));
        start = group.now();
        group.advance(10, 30);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theLogLeadsAcrossAnOrdinaryCopy(boolean judged) {
        copy(judged);

        assertThat(read(start).requireOneCollection().span()).isEqualTo(since(start));
        assertThat(seams().aboutAny(since(start))).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itDoesNotLeadAcrossOneThatCorrectedIt(boolean judged) {
        group.changeUnlogged();
        ClusterTime copied = copy(judged);

        assertThatThrownBy(() -> read(start))
                .isInstanceOf(Refused.class)
                .hasMessageContainingAll("differs from the log in db.c", "start at " + copied);
        assertThat(seams().aboutAny(since(start))).map(Seams.Doubt::time).contains(copied);
        assertThat(seams().about("db.other", since(start))).isEmpty();
        assertThat(read(copied).generations()).hasSize(1);
    }

    @Test
    void aStoredVerdictSparesTheReaderBothImages() {
        copy(true);
        store.list("groups/g/images/").forEach(object -> store.delete(object.key()));

        assertThat(seams().aboutAny(since(start))).isEmpty();
        assertThat(seams().unproven("db.c", since(start))).isEmpty();
    }

    @Test
    void anImageThatCannotBeComparedIsInDoubt() {
        copy(false);
        store.list(Archive.imageFolder("first", "g")).forEach(object -> store.delete(object.key()));

        assertThat(seams().aboutAny(since(start))).isPresent();
    }

    @Test
    void timesThatAnOperatorWithdrewAreNotReadThrough() {
        archive.withdrawals().withdraw(new Withdrawal(start, start.next(), "db.c", "wrong", Instant.EPOCH, null));

        assertThatThrownBy(() -> read(start)).isInstanceOf(Refused.class).hasMessageContaining("withdrawn");
    }

    @Test
    void aHistoryShowsWhatTheCopyFound() {
        BsonValue id = group.changeUnlogged();
        ClusterTime copied = copy(false);
        List<Revision> revisions = new ArrayList<>();

        new History(archive.view(), "db", "c", List.of(id)).replay(since(start), revisions::add);

        assertThat(revisions.getLast().time()).isEqualTo(copied);
    }

    private ClusterTime copy(boolean judged) {
        group.done("full", group.copy("full", 1));
        ClusterTime copied = group.now();
        group.advance(10, 0);
        if (judged) {
            new Compactor(archive, PLAIN, 1).judgeSeams();
        }
        return copied;
    }

    private CollectionHistory read(ClusterTime from) {
        return CollectionHistory.read(archive.view(), reader, "db", "c", since(from));
    }

    private Span since(ClusterTime from) {
        return new Span(from, group.now());
    }

    private Seams seams() {
        return new Seams(archive.view(), reader);
    }
}
