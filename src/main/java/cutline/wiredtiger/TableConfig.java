package cutline.wiredtiger;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * WiredTiger's {@code name=value,name=(nested)} text: a row of its metadata, or the {@code creationString} that the
 * server reports for a table.
 */
public final class TableConfig {
    private static final int RECORDS_FORMAT_VERSION = 1;

    /** What our files take for granted. A setting that is absent has its default, which is the first value here. */
    private static final Map<String, List<String>> REQUIRED = Map.of(
            "allocation_size", List.of("4KB", "4096"),
            "format", List.of("btree"),
            "type", List.of("file"),
            "value_format", List.of("u"),
            "block_manager", List.of("default"),
            "collator", List.of(""),
            "huffman_key", List.of(""),
            "huffman_value", List.of(""),
            "tiered_object", List.of("false", "0"));

    private record Setting(String name, int valueStart, int valueEnd) {}

    private final String text;
    private final List<Setting> settings;

    private TableConfig(String text, List<Setting> settings) {
        this.text = text;
        this.settings = settings;
    }

    /** @throws IllegalArgumentException if its brackets or quotes do not pair up */
    public static TableConfig parse(String text) {
        List<Setting> settings = new ArrayList<>();
        for (int start = 0; start < text.length(); ) {
            int end = findOutermost(text, start, ",");
            int equals = findOutermost(text, start, ",=");
            settings.add(new Setting(unquoted(text.substring(start, equals)), Math.min(equals + 1, end), end));
            start = end + 1;
        }
        return new TableConfig(text, settings);
    }

    public List<String> names() {
        return settings.stream().map(Setting::name).toList();
    }

    /** Without its quotes, and empty if there is none. Of a repeated setting, the last counts. */
    public String value(String name) {
        return find(name)
                .map(setting -> unquoted(text.substring(setting.valueStart, setting.valueEnd)))
                .orElse("");
    }

    public TableConfig nested(String name) {
        String value = value(name);
        return parse(value.startsWith("(") ? value.substring(1, value.length() - 1) : value);
    }

    /** Replaces the value of a setting that it has, and keeps all other text as it is. */
    public TableConfig with(String name, String value) {
        Setting old = find(name).orElseThrow(() -> new Malformed("a table has no " + name));
        return parse(text.substring(0, old.valueStart) + value + text.substring(old.valueEnd));
    }

    public boolean isEncrypted() {
        return !Set.of("", "none").contains(nested("encryption").value("name"));
    }

    public String compressor() {
        String name = value("block_compressor");
        return name.isEmpty() ? Compressor.NONE.serverName() : name;
    }

    /** Why we cannot write this collection's records, if we cannot. */
    public Optional<String> whyNotRecords() {
        return whyNot(RECORDS_FORMAT_VERSION, Set.of("q", "u"));
    }

    /** Why entries of that version cannot be written for this index, if they cannot. */
    public Optional<String> whyNotIndex(int formatVersion) {
        return whyNot(formatVersion, Set.of("u"));
    }

    @Override
    public String toString() {
        return text;
    }

    private Optional<String> whyNot(int formatVersion, Set<String> keyFormats) {
        Stream.Builder<String> unknown = Stream.builder();
        REQUIRED.forEach((name, allowed) -> {
            if (!value(name).isEmpty() && !allowed.contains(value(name))) {
                unknown.add(name);
            }
        });
        if (!keyFormats.contains(value("key_format"))) {
            unknown.add("key_format");
        }
        if (!nested("app_metadata").value("formatVersion").equals(Integer.toString(formatVersion))) {
            unknown.add("app_metadata");
        }
        if (Compressor.find(compressor()).isEmpty()) {
            unknown.add("block_compressor");
        }
        if (isEncrypted()) {
            unknown.add("encryption");
        }
        return unknown.build()
                .sorted()
                .findFirst()
                .map(name -> "its table has " + name + "=" + value(name) + ", which Cutline does not write");
    }

    private Optional<Setting> find(String name) {
        return settings.reversed().stream()
                .filter(setting -> setting.name.equals(name))
                .findFirst();
    }

    /** The first of {@code wanted} that is outside all brackets and quotes, or the end. */
    private static int findOutermost(String text, int start, String wanted) {
        int depth = 0;
        boolean quoted = false;
        int at = start;
        while (at < text.length() && depth >= 0) {
            char next = text.charAt(at);
            if (quoted) {
                quoted = next != '"';
                at += next == '\\' ? 1 : 0;
            } else if (depth == 0 && wanted.indexOf(next) >= 0) {
                return at;
            } else {
                quoted = next == '"';
                depth += "([{".indexOf(next) >= 0 ? 1 : ")]}".indexOf(next) >= 0 ? -1 : 0;
            }
            at++;
        }
        if (depth != 0 || quoted) {
            throw new Malformed("brackets or quotes do not pair up in " + text);
        }
        return text.length();
    }

    private static String unquoted(String text) {
        return text.length() >= 2 && text.startsWith("\"") && text.endsWith("\"")
                ? text.substring(1, text.length() - 1)
                : text;
    }
}
