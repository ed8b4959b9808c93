package cutline.standby.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.archive.Epoch;
import cutline.archive.LogState;
import cutline.archive.Term;
import cutline.base.ClusterTime;
import cutline.chain.Chain;
import cutline.chain.Link;
import cutline.run.RunRef;
import cutline.store.MemoryStore;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LogWitnessTest {

    private static final Term FIRST = new Term(ClusterTime.MIN, 1);

    private final LogWitness witness = witnessOf(log(20, FIRST));

    @Test
    void aLogThatWentOnThroughElectionsHasTheSameHistory() {
        assertThat(witness.hasHistoryOf(log(90, FIRST, new Term(at(20), 2), new Term(at(50), 3))))
                .isTrue();
    }

    @Test
    void disksAndABucketThatWerePutBackHaveAnother() {
        assertThat(witness.hasHistoryOf(log(90, FIRST, new Term(at(19), 2)))).isFalse();
        assertThat(witness.isRefutedBy(log(90, FIRST, new Term(at(19), 2)))).isTrue();
    }

    @Test
    void aLogThatEndsEarlierShowsNothing() {
        assertThat(witness.hasHistoryOf(log(19, FIRST))).isFalse();
        assertThat(witness.isRefutedBy(log(19, FIRST))).isTrue();
    }

    @Test
    void norDoesOneThatNoLongerListsTheTerm() {
        LogState later = log(900, FIRST)
                .withTerms(IntStream.range(0, 100)
                        .mapToObj(i -> new Term(at(30 + i), i))
                        .toList());

        assertThat(later.terms()).hasSize(32);
        assertThat(witness.hasHistoryOf(later)).isFalse();
        assertThat(witness.isRefutedBy(later)).isFalse();
        assertThat(LogWitness.LOST.isRefutedBy(later)).isTrue();
    }

    @Test
    void withoutTermsOnlyTheLinkItselfCounts() {
        Chain<LogState, RunRef> chain = new Archive(new MemoryStore()).log("g");
        chain.takeOver(1, "log").commit(log(20), List.of(), List.of());
        LogWitness ofOlderRelease = LogWitness.of(chain.tail(), at(20));
        assertThat(ofOlderRelease.hasLinkIn(chain)).isTrue();
        assertThat(LogWitness.LOST.hasLinkIn(chain)).isFalse();

        chain.store().delete(chain.linkKey(ofOlderRelease.link()));

        assertThat(ofOlderRelease.hasLinkIn(chain)).isFalse();
        assertThat(ofOlderRelease.hasHistoryOf(log(90))).isFalse();
    }

    private static LogWitness witnessOf(LogState log) {
        return LogWitness.of(new Link<>(7, 1, "log", false, 7, 0, List.of(), log, List.of()), log.settled());
    }

    private static LogState log(int end, Term... terms) {
        return LogState.EMPTY
                .with(new Epoch(1, at(1), at(end), List.of(), null), null, 0)
                .withTerms(List.of(terms));
    }

    private static ClusterTime at(int second) {
        return ClusterTime.of(second, 1);
    }
}
