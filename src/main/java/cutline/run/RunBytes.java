package cutline.run;

import java.util.function.Function;

/** A finished run that has yet to be stored. {@code storedAs} describes it once its key in the store is known. */
public record RunBytes(byte[] bytes, Function<String, RunRef> storedAs) {}
