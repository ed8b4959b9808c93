package cutline.cli.input;

import cutline.base.ClusterTime;
import cutline.filter.FieldPath;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.function.Function;
import picocli.CommandLine;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Gives every command the same reading of {@link ClusterTime} and {@link Duration} options, and of sizes. */
public final class Converters {
    private Converters() {}

    public static void register(CommandLine command) {
        command.registerConverter(ClusterTime.class, text -> time(text, Times.Rounding.EARLIER));
        command.setExecutionStrategy(parsed -> {
            parsed.asCommandLineList().forEach(each -> sayTimesTaken(each.getParseResult(), command.getErr()));
            return new CommandLine.RunLast().execute(parsed);
        });
        command.registerConverter(Duration.class, text -> read(text, Amounts::duration));
        command.registerConverter(FieldPath.class, text -> read(text, FieldPath::parse));
        command.registerConverter(String.class, Converters::intact);
        command.registerConverter(Path.class, text -> Path.of(intact(text)));
    }

    private static ClusterTime time(String text, Times.Rounding rounding) {
        return read(text, typed -> Times.parse(typed, rounding, Instant.now(), ZoneId.systemDefault()));
    }

    /** A command says what {@code latest} was once it has asked the store. */
    private static void sayTimesTaken(CommandLine.ParseResult parsed, PrintWriter err) {
        for (CommandLine.Model.OptionSpec option : parsed.matchedOptionsSet()) {
            if (option.getValue() instanceof ClusterTime time && !time.equals(Times.LATEST)) {
                String typed = option.originalStringValues().getLast().strip();
                if (!Times.speaksForItself(typed)) {
                    err.println("Taking " + option.longestName() + " " + typed + " as " + Times.exactly(time) + ".");
                }
            }
        }
    }

    /** The JVM puts U+FFFD for bytes that it cannot decode, and the result would name something else. */
    private static String intact(String text) {
        if (text.contains("\uFFFD")) {
            throw new TypeConversionException(
                    "it is not UTF-8 text. Set the terminal to UTF-8, or write such characters as \\uXXXX in JSON");
        }
        return text;
    }

    /** Picocli prints a {@link TypeConversionException}'s message as it is, and anything else with its class. */
    public static <T> T read(String text, Function<String, T> parser) {
        try {
            return parser.apply(text.strip());
        } catch (WrongUsage | IllegalArgumentException wrong) {
            throw new TypeConversionException(wrong.getMessage());
        }
    }

    /** For {@code converter =}: the time that ends a span. */
    public static final class Until implements ITypeConverter<ClusterTime> {
        @Override
        public ClusterTime convert(String text) {
            return time(text, Times.Rounding.LATER);
        }
    }

    /** For {@code converter =}: bytes, or bytes a second. */
    public static final class Size implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            return read(text, Amounts::bytes);
        }
    }
}
