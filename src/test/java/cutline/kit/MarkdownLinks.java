package cutline.kit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Checks the links between Markdown pages. Those to the web are not followed. */
public final class MarkdownLinks {
    private static final Pattern CODE_BLOCK = Pattern.compile("^ *```.*?^ *```", Pattern.DOTALL | Pattern.MULTILINE);
    private static final Pattern LINK = Pattern.compile("]\\((?![a-z]+:)(([^)#\\s]*)(?:#([^)\\s]+))?)\\)");
    private static final Pattern HEADING = Pattern.compile("^#+ (.*)$", Pattern.MULTILINE);

    private MarkdownLinks() {}

    /** Each as {@code PAGE: TARGET}. {@code place} is a page or a folder. */
    public static List<String> brokenUnder(Path place) throws IOException {
        List<String> broken = new ArrayList<>();
        try (Stream<Path> files = Files.walk(place)) {
            for (Path page :
                    files.filter(file -> file.toString().endsWith(".md")).toList()) {
                Matcher link = LINK.matcher(prose(page));
                while (link.find()) {
                    Path target = link.group(2).isEmpty() ? page : page.resolveSibling(link.group(2));
                    if (!Files.exists(target)
                            || (link.group(3) != null && !anchors(target).contains(link.group(3)))) {
                        broken.add(page.getFileName() + ": " + link.group(1));
                    }
                }
            }
        }
        return broken;
    }

    private static List<String> anchors(Path page) throws IOException {
        return HEADING.matcher(prose(page))
                .results()
                .map(heading -> heading.group(1)
                        .toLowerCase(Locale.ROOT)
                        .replaceAll("[^\\w -]", "")
                        .replace(' ', '-'))
                .toList();
    }

    private static String prose(Path page) throws IOException {
        return CODE_BLOCK.matcher(Files.readString(page)).replaceAll("");
    }
}
