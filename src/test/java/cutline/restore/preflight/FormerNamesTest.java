package cutline.restore.preflight;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.control.Origin;
import cutline.control.PastRenames.Rename;
import cutline.past.Name;
import cutline.past.Sighting;
import cutline.past.Sighting.Event;
import cutline.restore.plan.NamePatterns;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What {@code --except shop.audit} names is recognised under any later name and UUID. */
class FormerNamesTest {
    private static final UUID AUDIT = new UUID(0, 1);
    private static final UUID COPY = new UUID(0, 2);
    private static final UUID OTHER = new UUID(0, 3);
    private static final String ARRIVING = "archive.tmpAb3Cd.renameCollection";

    private final FormerNames names = new FormerNames(new NamePatterns(List.of("shop.audit"), List.of()), at(100));

    @BeforeEach
    void seeTheRestoredTime() {
        names.see(AUDIT, Name.parse("shop.audit"));
    }

    @Test
    void afterARenameIntoAnotherDatabaseBesideAnotherDrop() {
        log(110, COPY, ARRIVING, Event.CREATED);
        log(120, COPY, "archive.audit", Event.SEEN);
        log(121, OTHER, "shop.scratch", Event.DROPPED);
        log(122, AUDIT, "shop.audit", Event.DROPPED);

        assertRefuses("archive.audit", COPY);
    }

    @Test
    void afterARenameAndAMovePrimary() {
        log(110, AUDIT, "shop.old", Event.SEEN);
        log(120, COPY, "shop.old", Event.CREATED);
        log(130, AUDIT, "shop.old", Event.DROPPED);

        assertRefuses("shop.old", COPY);
    }

    @Test
    void anExcludedOneIsContinuedOnlyByALoadOfANameThatItHasHadSince() {
        UUID cache = new UUID(0, 4);
        names.seeExcluded(cache, Name.parse("shop.cache"));
        names.addLoads(
                List.of(new Origin("shop.old", COPY, cache, false), new Origin("shop.orders", OTHER, cache, false)));
        log(110, cache, "shop.old", Event.SEEN);

        assertThat(names.continuingExcluded(Map.of(Name.parse("shop.old"), COPY, Name.parse("shop.orders"), OTHER)))
                .isEqualTo(Map.of(Name.parse("shop.old"), Name.parse("shop.cache")));
    }

    @Test
    void afterALoadAndARenameThatNoLogShows() {
        names.addLoads(List.of(new Origin("shop.audit", COPY, AUDIT, false)));

        assertRefuses("shop.old", COPY);
    }

    @Test
    void afterTheLogOfItsRenameHasExpired() {
        names.addRecorded(List.of(
                new Rename(AUDIT, null, null, at(121)),
                new Rename(COPY, null, "archive.audit", at(120)),
                new Rename(COPY, null, ARRIVING, at(110))));

        assertRefuses("archive.audit", COPY);
    }

    @Test
    void afterARenameBetweenDatabasesOfWhichNoTraceIsLeft() {
        assertSuspects("archive.audit", COPY);
    }

    @Test
    void evenIfItWasRenamedAndMovedSince() {
        log(110, COPY, "archive.old", Event.SEEN);
        log(120, OTHER, "archive.old", Event.CREATED);
        log(130, COPY, "archive.old", Event.DROPPED);

        assertSuspects("archive.old", OTHER);
    }

    @Test
    void anExcludedOneCanLeaveNoTraceEither() {
        names.seeExcluded(OTHER, Name.parse("shop.cache"));

        assertThatThrownBy(() ->
                        names.requireNoneUntraced(Map.of(Name.parse("archive.cache"), COPY), List.of(AUDIT, COPY)))
                .isInstanceOf(Refused.class)
                .hasMessageContainingAll("shop.cache, which was excluded", "add --except archive.cache");
    }

    @Test
    void anUnknownOriginIsNoReasonWhileEveryExceptionIsAccountedFor() {
        Map<Name, UUID> unknown = Map.of(Name.parse("archive.audit"), COPY);

        assertThat(names.untraced(unknown, List.of(AUDIT, COPY))).isEmpty();
        log(110, AUDIT, "shop.audit", Event.DROPPED);
        assertThat(names.untraced(unknown, List.of(COPY))).isEmpty();
    }

    @Test
    void aVanishedExceptionIsNotWhatWasCreatedOrLoadedOrLiesInItsDatabase() {
        UUID beside = new UUID(0, 4);
        log(110, COPY, "archive.audit", Event.CREATED);
        names.addLoads(List.of(new Origin("archive.before", OTHER, new UUID(0, 5), true)));
        Map<Name, UUID> dropped = Map.of(
                Name.parse("archive.audit"), COPY, Name.parse("archive.before"), OTHER, Name.parse("shop.new"), beside);

        assertThat(names.untraced(dropped, dropped.values())).isEmpty();
    }

    @Test
    void anotherClusterCanLoseOnlyWhatItLoadedLast() {
        UUID second = new UUID(0, 4);
        Map<Name, UUID> own = Map.of(Name.parse("staging.notes"), OTHER);
        names.seeExcluded(new UUID(0, 5), Name.parse("shop.cache"));
        names.addLoads(
                List.of(new Origin("shop.audit", COPY, AUDIT, false), new Origin("shop.audit", second, AUDIT, false)));
        names.forgetThoseNeverLoaded();

        assertThat(names.untraced(own, List.of(OTHER, second))).isEmpty();
        assertThat(names.untraced(own, List.of(OTHER))).containsValue(Name.parse("shop.audit"));
    }

    @Test
    void alsoIfItWasCreatedAfterTheRestoredTime() {
        log(110, AUDIT, "shop.audit", Event.DROPPED);
        log(120, OTHER, "shop.audit", Event.CREATED);
        log(130, OTHER, "shop.old", Event.SEEN);

        assertRefuses("shop.old", OTHER);
    }

    @Test
    void aCopyUnderANewNameAndAStrangerAreNotIt() {
        names.addLoads(List.of(new Origin("shop.before", COPY, AUDIT, true)));
        log(120, OTHER, "archive.audit", Event.CREATED);
        log(121, AUDIT, "shop.audit", Event.DROPPED);

        assertThatCode(() -> names.requireNoneLeftOut(
                        Map.of(Name.parse("shop.before"), COPY, Name.parse("archive.audit"), OTHER)))
                .doesNotThrowAnyException();
    }

    private void assertRefuses(String name, UUID collection) {
        assertThatThrownBy(() -> names.requireNoneLeftOut(Map.of(Name.parse(name), collection)))
                .isInstanceOf(Refused.class)
                .hasMessageContainingAll("shop.audit, which --except names", "add --except " + name);
    }

    private void assertSuspects(String name, UUID collection) {
        assertThatThrownBy(() -> names.requireNoneUntraced(Map.of(Name.parse(name), collection), List.of(collection)))
                .isInstanceOf(Refused.class)
                .hasMessageContainingAll("shop.audit, which --except names", "add --except " + name);
    }

    private void log(long second, UUID collection, String name, Event event) {
        names.add(Sighting.of(at(second), collection, Name.parse(name), event));
    }

    private static ClusterTime at(long second) {
        return ClusterTime.of(second, 1);
    }
}
