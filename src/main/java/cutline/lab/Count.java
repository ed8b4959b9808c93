package cutline.lab;

import com.google.common.base.CharMatcher;
import com.google.common.primitives.Ints;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads a whole number above zero, with or without thousands separators. */
public final class Count implements ITypeConverter<Integer> {
    private static final String GROUPED = "\\d{1,3}([,_]\\d{3})+";

    @Override
    public Integer convert(String text) {
        String plain = text.strip();
        Integer count =
                Ints.tryParse(plain.matches(GROUPED) ? CharMatcher.anyOf(",_").removeFrom(plain) : plain);
        if (count == null || count < 1) {
            throw new TypeConversionException("'" + text + "' is not a whole number above zero");
        }
        return count;
    }
}
