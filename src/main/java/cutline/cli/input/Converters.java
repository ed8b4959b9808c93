package cutline.cli.input;

import cutline.base.ClusterTime;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneId;
import java.util.function.Function;
import picocli.CommandLine;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Gives every command the same reading of {@link ClusterTime} and {@link Duration} options, and of sizes. */
public final class Converters {
    private Converters() {}

    public static void register(CommandLine command) {
        command.registerConverter(ClusterTime.class, text -> read(text, t -> Times.parse(t, ZoneId.systemDefault())));
        command.registerConverter(Duration.class, text -> read(text, Amounts::duration));
        command.registerConverter(String.class, Converters::intact);
        command.registerConverter(Path.class, text -> Path.of(intact(text)));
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

    /** For {@code converter =}: bytes, or bytes a second. */
    public static final class Size implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            return read(text, Amounts::bytes);
        }
    }
}
