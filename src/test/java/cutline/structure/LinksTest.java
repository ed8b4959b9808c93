package cutline.structure;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.kit.MarkdownLinks;
import cutline.lab.sandbox.Checkout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LinksTest {
    @Test
    void everyLinkLeadsToAFileAndAHeading() throws IOException {
        for (String place : new String[] {"README.md", "CHANGELOG.md", "docs", "journal", "experiments"}) {
            assertThat(MarkdownLinks.brokenUnder(Checkout.root().resolve(place)))
                    .isEmpty();
        }
    }

    @Test
    void aMissingFileOrHeadingIsFound(@TempDir Path folder) throws IOException {
        Files.writeString(folder.resolve("a.md"), """
                # The `--as` option
                [good](#the---as-option) [web](https://example.org) [file](b.md) [heading](a.md#other)
                """);

        assertThat(MarkdownLinks.brokenUnder(folder)).containsExactly("a.md: b.md", "a.md: a.md#other");
    }
}
