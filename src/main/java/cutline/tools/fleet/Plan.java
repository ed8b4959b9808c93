package cutline.tools.fleet;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import cutline.base.Failure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Where each process runs, as {@code scripts/fleet plan} printed it. */
record Plan(List<Entry> entries) {
    private static final int FIELDS = 5;

    record Entry(String role, String name, String group, String address) {}

    static Plan read(Path file) {
        try {
            return new Plan(Files.readAllLines(file).stream()
                    .filter(line -> !line.isBlank())
                    .map(Plan::parse)
                    .toList());
        } catch (IOException e) {
            throw new Failure("cannot read " + file + ": " + e, e);
        }
    }

    /** The members' addresses for each group of that role. The first should lead. */
    Map<String, List<String>> groups(String role) {
        return entries.stream()
                .filter(entry -> entry.role().equals(role))
                .sorted(Comparator.comparing(Entry::name))
                .collect(Collectors.groupingBy(
                        Entry::group, LinkedHashMap::new, Collectors.mapping(Entry::address, Collectors.toList())));
    }

    String firstRouter() {
        return entries.stream()
                .filter(entry -> entry.role().equals("router"))
                .findFirst()
                .orElseThrow(() -> new Failure("the plan has no router"))
                .address();
    }

    private static Entry parse(String line) {
        List<String> fields =
                Splitter.on(CharMatcher.whitespace()).omitEmptyStrings().splitToList(line);
        if (fields.size() != FIELDS) {
            throw new Failure("'" + line + "' is not ROLE NAME GROUP HOST PORT");
        }
        return new Entry(fields.get(0), fields.get(1), fields.get(2), fields.get(3) + ":" + fields.get(4));
    }
}
