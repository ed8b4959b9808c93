package cutline.restore.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.base.Refused;
import cutline.past.Name;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class EncryptionStateTest {
    private static final String STATE = "vault.enxcol_.cards.esc";
    private static final Set<String> PRESENT = Set.of("vault", "vault.cards", STATE, "shop", "shop.cache");

    @Test
    void itStaysWhenAnythingOfItsDatabaseDoes() {
        assertThat(spared(new Scope(List.of(), null, List.of("vault.cards")))).containsExactly("vault.cards", STATE);
        assertThat(spared(chosen(NamePatterns.NONE, new NamePatterns(List.of("vault.cards"), List.of()))))
                .containsExactly(STATE);
        assertThat(spared(chosen(NamePatterns.NONE, new NamePatterns(List.of(), List.of("vault.c*")))))
                .containsExactly(STATE);
        assertThat(spared(chosen(new NamePatterns(List.of(), List.of("vault.e*")), NamePatterns.NONE)))
                .containsExactly(STATE);
    }

    @Test
    void itGoesWithAllOfItsDatabase() {
        assertThat(spared(Scope.EVERYTHING)).isEmpty();
        assertThat(spared(new Scope(List.of(), null, List.of("shop.cache")))).containsExactly("shop.cache");
        assertThat(spared(new Scope(List.of(), null, List.of("vault")))).containsExactly("vault");
    }

    @Test
    void byItsNameItIsRestoredOnlyAsACopy() {
        assertThatThrownBy(() -> spared(new Scope(List.of(STATE), null)))
                .isInstanceOf(Refused.class)
                .hasMessageContaining("--as");
        assertThat(spared(new Scope(List.of(STATE), "vault.old"))).isEmpty();
    }

    @Test
    void theSameHoldsForStateThatIsMadeLater() {
        Name later = Name.parse("vault.enxcol_.later.esc");
        NamePatterns cards = new NamePatterns(List.of("vault.cards"), List.of());
        assertThat(List.of(
                        new Scope(List.of(), null, List.of("vault.cards")),
                        chosen(NamePatterns.NONE, cards),
                        chosen(NamePatterns.NONE, new NamePatterns(List.of(), List.of("vault.c*"))),
                        chosen(new NamePatterns(List.of(), List.of("vault.e*")), NamePatterns.NONE)))
                .noneMatch(scope -> EncryptionState.spare(scope, () -> PRESENT).covers(later));
        assertThat(List.of(
                        Scope.EVERYTHING,
                        new Scope(List.of("vault"), null),
                        new Scope(List.of(), null, List.of("shop.cache")),
                        new Scope(List.of(STATE), later.toString())))
                .allMatch(scope -> scope.covers(later));
        assertThat(chosen(NamePatterns.NONE, cards).covers(Name.parse("later.enxcol_.cards.esc")))
                .isTrue();
    }

    @Test
    void aRepairNeedNotReplaceStateThatWasMadeSinceTheFailure() {
        Scope failed = new Scope(List.of("vault"), null, List.of("vault.cards"));
        Scope repair = EncryptionState.spare(failed, () -> PRESENT);

        assertThat(repair.except()).contains(STATE);
        assertThat(repair.sparesPartOf(failed)).isFalse();
        assertThat(new Scope(List.of("vault"), null, List.of(STATE)).sparesPartOf(new Scope(List.of("vault"), null)))
                .isTrue();
    }

    private static Scope chosen(NamePatterns only, NamePatterns except) {
        return new NameChoice(only, except).among(PRESENT, null);
    }

    private static List<String> spared(Scope scope) {
        return EncryptionState.spare(scope, () -> PRESENT).except();
    }
}
