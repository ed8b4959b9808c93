package cutline.story;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The commands of a page of the manual, and what the page says that they print. An {@code sh} block is one command
 * whose output is not shown. In a {@code console} block each command follows a {@code $}. Blocks of any other
 * kind are not run.
 */
final class Transcript {
    private static final Pattern BLOCK =
            Pattern.compile("^```(sh|console)\n(.*?)^```", Pattern.DOTALL | Pattern.MULTILINE);
    private static final Pattern CLUSTER_TIME = Pattern.compile("\\b\\d{10},\\d+");
    private static final String OMISSION = "…";
    private static final Pattern VARYING = Pattern.compile(String.join(
            "|",
            CLUSTER_TIME.pattern(),
            "\\d{4}-\\d\\d-\\d\\dT[\\d:]{8}Z", // a time of day
            "\\d{8}-\\d{6}-\\p{XDigit}{6}", // an operation's id
            "127\\.0\\.0\\.1:\\d+",
            "file:///[^\\s,]+",
            "\\b[\\d.]+ (?:B|kB|KB|MB|GB)\\b",
            "\\b(?:[\\d.]+(?:ms|s|m))+\\b"));

    record Step(String command, List<String> shown) {}

    private final List<Step> steps = new ArrayList<>();
    private final Map<String, String> realTimes = new HashMap<>();

    Transcript(String page) {
        for (MatchResult block : BLOCK.matcher(page).results().toList()) {
            if (block.group(1).equals("sh")) {
                steps.add(new Step(block.group(2), List.of()));
                continue;
            }
            for (String part : block.group(2).substring("$ ".length()).split("\n\\$ ", -1)) {
                List<String> lines = part.lines().toList();
                steps.add(new Step(lines.getFirst(), lines.subList(1, lines.size())));
            }
        }
    }

    List<Step> steps() {
        return steps;
    }

    /** As a reader types it: with the cluster times that earlier steps really printed in place of the page's. */
    String typed(Step step) {
        Matcher times = CLUSTER_TIME.matcher(step.command());
        return times.replaceAll(time -> realTimes.getOrDefault(time.group(), time.group()));
    }

    /**
     * The first line of the page that {@code printed} lacks, and those after it. Other lines may come between, since
     * progress is printed by the clock.
     */
    List<String> missingFrom(String printed, Step step) {
        Iterator<String> lines = printed.lines().iterator();
        List<String> shown = step.shown().stream()
                .filter(line -> !line.isBlank() && !line.equals(OMISSION))
                .toList();
        int found = 0;
        while (found < shown.size() && lines.hasNext()) {
            String line = lines.next();
            if (masked(line).equals(masked(shown.get(found)))) {
                noteTimes(shown.get(found++), line);
            }
        }
        return shown.subList(found, shown.size());
    }

    private void noteTimes(String shown, String printed) {
        Matcher sample = CLUSTER_TIME.matcher(shown);
        Matcher real = CLUSTER_TIME.matcher(printed);
        while (sample.find() && real.find()) {
            realTimes.put(sample.group(), real.group());
        }
    }

    private static String masked(String line) {
        return VARYING.matcher(line).replaceAll("*").replaceAll(" +", " ").strip();
    }
}
