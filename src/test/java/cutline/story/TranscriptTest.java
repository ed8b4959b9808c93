package cutline.story;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TranscriptTest {
    private final Transcript page = new Transcript("""
            ```console
            $ cutline changes
            300 updates of 4.1 KB
            …
            dropped after 1799609495,23
            $ cutline restore --time 1799609495,23
            ```
            """);
    private final Transcript.Step changes = page.steps().getFirst();

    @Test
    void aLaterCommandTakesTheTimeThatWasReallyPrinted() {
        assertThat(page.missingFrom("300 updates of 987 B\nprogress\ndropped after 1800000000,7\n", changes))
                .isEmpty();
        assertThat(page.typed(page.steps().getLast())).isEqualTo("cutline restore --time 1800000000,7");
    }

    @Test
    void anotherCountOrOrderIsFound() {
        assertThat(page.missingFrom("299 updates of 4.1 KB\ndropped after 1799609495,23\n", changes))
                .startsWith("300 updates of 4.1 KB");
        assertThat(page.missingFrom("dropped after 1799609495,23\n300 updates of 4.1 KB\n", changes))
                .containsExactly("dropped after 1799609495,23");
    }
}
