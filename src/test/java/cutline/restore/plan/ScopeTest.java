package cutline.restore.plan;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.past.Name;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class ScopeTest {
    @Test
    void aNameSelectsItselfAndNotItsPrefixes() {
        Scope scope = new Scope(List.of("shop.orders", "hr"), null);

        assertThat(scope.covers(Name.parse("shop.orders"))).isTrue();
        assertThat(scope.covers(Name.parse("shop.system.buckets.orders"))).isTrue();
        assertThat(scope.covers(Name.parse("hr.staff"))).isTrue();
        assertThat(scope.covers(Name.parse("shop.orders.old"))).isFalse();
        assertThat(scope.covers(Name.parse("hr2.staff"))).isFalse();
    }

    @Test
    void everythingLeavesOutControlAndStaging() {
        assertThat(Scope.EVERYTHING.covers(Name.parse("admin.cutline.state"))).isFalse();
        assertThat(Scope.EVERYTHING.covers(Name.parse("a.system.buckets.b").staging("id", new UUID(1, 2))))
                .isFalse();
    }

    @Test
    void andWhatAnOutIsFilling() {
        Name output = new Name("shop", "tmp.agg_out." + new UUID(1, 2));

        assertThat(Scope.EVERYTHING.covers(output)).isFalse();
        assertThat(Scope.EVERYTHING.covers(output.buckets())).isFalse();
        assertThat(Scope.EVERYTHING.covers(Name.parse("shop.tmp.agg_out.monthly")))
                .isTrue();
    }

    @Test
    void aNewNameIsReplacedAndTheOldOneIsNot() {
        Scope scope = new Scope(List.of("shop.visits"), "old.visits.before");

        assertThat(scope.place(Name.parse("shop.system.buckets.visits")))
                .contains(Name.parse("old.system.buckets.visits.before"));
        assertThat(scope.covers(Name.parse("shop.visits"))).isFalse();
        assertThat(new Scope(List.of("shop"), "old").place(Name.parse("shop.a")))
                .contains(Name.parse("old.a"));
    }

    @Test
    void onlyAWiderRestoreRepairsANarrowerOne() {
        Scope collection = new Scope(List.of("shop.orders"), null);
        Scope database = new Scope(List.of("shop"), null);

        assertThat(database.includes(collection)).isTrue();
        assertThat(Scope.EVERYTHING.includes(database)).isTrue();
        assertThat(collection.includes(database)).isFalse();
        assertThat(database.includes(Scope.EVERYTHING)).isFalse();
        assertThat(new Scope(List.of("shop.orders"), "shop.copy").includes(collection))
                .isFalse();
    }
}
