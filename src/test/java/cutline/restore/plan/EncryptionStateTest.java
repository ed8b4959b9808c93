package cutline.restore.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.base.Refused;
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

    private static Scope chosen(NamePatterns only, NamePatterns except) {
        return new NameChoice(only, except).among(PRESENT, null);
    }

    private static List<String> spared(Scope scope) {
        return EncryptionState.spare(scope, () -> PRESENT).except();
    }
}
