package cutline.restore.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.base.Records;
import cutline.base.Refused;
import cutline.past.Name;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NameChoiceTest {
    private static final Set<String> PRESENT =
            Set.of("app", "app.orders", "app.log_1", "svc1", "svc1.orders", "svc2", "svc2.users");

    @ParameterizedTest
    @CsvSource({
        "svc*, svc1, true",
        "svc*, svc1.orders, true",
        "svc*, app.svc1, false",
        "*.orders, app.orders, true",
        "*.orders, app, false",
        "*.orders, app.orders2, false",
        "s*1, svc1.orders, true",
        "*s.*, logs, true",
        "*s.*, app.orders, false",
        "ab*ba, aba, false",
        "a.b*, aXb, false",
        "a*b*c, acb.x, false",
        "a*b*c, a.bc, true"
    })
    void aStarMatchesAnyRun(String pattern, String entry, boolean chosen) {
        assertThat(NamePatterns.chooses(pattern, entry)).isEqualTo(chosen);
    }

    @Test
    void aPatternStandsForDatabasesWhereItCan() {
        assertThat(scope(patterns("svc*", "*.orders"), NamePatterns.NONE).only())
                .containsExactly("app.orders", "svc1", "svc2");
    }

    @Test
    void anExceptionAlsoSparesWhatIsCreatedLater() {
        Scope scope =
                Records.fromDocument(Records.toDocument(scope(NamePatterns.NONE, patterns("app.log_*"))), Scope.class);

        assertThat(scope.whole()).isFalse();
        assertThat(scope.covers(Name.parse("app.other"))).isTrue();
        assertThat(scope.covers(Name.parse("app.log_2"))).isFalse();
        assertThat(scope.covers(Name.parse("app.system.buckets.log_3"))).isFalse();
        assertThat(scope.sparesPartOf("app")).isTrue();
        assertThat(scope.sparesPartOf("svc1")).isFalse();
    }

    @Test
    void aPatternAlsoCoversWhatIsCreatedOrRenamedLater() {
        Scope scope = scope(patterns("app.orders*"), NamePatterns.NONE);

        assertThat(scope.covers(Name.parse("app.orders_old"))).isTrue();
        assertThat(scope.covers(Name.parse("app.system.buckets.orders_by_hour")))
                .isTrue();
        assertThat(scope.covers(Name.parse("app.other"))).isFalse();
        assertThat(scope.touches("svc1")).isFalse();
        assertThat(scope.isOneCollection()).isFalse();
    }

    @Test
    void andALaterDatabase() {
        Scope allButOne = scope(NamePatterns.NONE, names("svc1"));
        Scope everyTenant = scope(patterns("*.orders"), NamePatterns.NONE);

        assertThat(List.of(allButOne, everyTenant))
                .allMatch(scope -> scope.touches("tenant9") && scope.covers(Name.parse("tenant9.orders")))
                .noneMatch(scope -> scope.touches("admin") || scope.covers(Name.parse("config.orders")));
        assertThat(allButOne.touches("svc1")).isFalse();
    }

    @Test
    void butNeitherStagingNorTheServersOwnTables() {
        Scope scope = scope(patterns("app.*s", "app.c*"), NamePatterns.NONE);

        assertThat(scope.covers(Name.parse("app.system.views"))).isFalse();
        assertThat(scope.covers(Name.parse("app.orders").staging("id", new UUID(1, 2))))
                .isFalse();
        assertThat(scope.covers(Name.parse("app.system.js"))).isTrue();
    }

    @Test
    void leavingEverythingOutIsNotTakenForTheWholeCluster() {
        assertThatThrownBy(() -> scope(patterns("svc*"), patterns("s*"))).isInstanceOf(Refused.class);
    }

    @Test
    void aCopyLeavesOutByTheNamesInTheBackup() {
        Scope scope = new NameChoice(names("app"), names("app.log_1")).among(PRESENT, "old");

        assertThat(scope.place(Name.parse("app.orders"))).contains(Name.parse("old.orders"));
        assertThat(scope.place(Name.parse("app.log_1"))).isEmpty();
    }

    @Test
    void onlyTheSameExceptionsMendAFailedRestore() {
        Scope failed = scope(NamePatterns.NONE, patterns("app.log_*"));

        assertThat(failed.sparesPartOf(failed)).isFalse();
        assertThat(scope(NamePatterns.NONE, names("app.log_1")).sparesPartOf(failed))
                .isFalse();
        assertThat(scope(NamePatterns.NONE, patterns("*.orders")).sparesPartOf(failed))
                .isTrue();
        assertThat(scope(NamePatterns.NONE, names("app.orders")).sparesPartOf(failed))
                .isTrue();
    }

    private static Scope scope(NamePatterns only, NamePatterns except) {
        return new NameChoice(only, except).among(PRESENT, null);
    }

    private static NamePatterns patterns(String... patterns) {
        return new NamePatterns(List.of(), List.of(patterns));
    }

    private static NamePatterns names(String... names) {
        return new NamePatterns(List.of(names), List.of());
    }
}
