package cutline.cli.input;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** Reads the small files that options name. An editor may have put a byte order mark before what was typed. */
public final class SavedFiles {
    private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(StandardCharsets.UTF_8);

    private SavedFiles() {}

    public static byte[] bytes(String option, Path file) {
        try {
            byte[] bytes = Files.readAllBytes(file);
            int mark = BYTE_ORDER_MARK.length;
            return Arrays.equals(Arrays.copyOf(bytes, mark), BYTE_ORDER_MARK)
                    ? Arrays.copyOfRange(bytes, mark, bytes.length)
                    : bytes;
        } catch (IOException e) {
            throw new WrongUsage(option + " names " + file + ", which is missing, or cannot be read by this user");
        }
    }

    public static String text(String option, Path file) {
        try {
            return StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(bytes(option, file)))
                    .toString();
        } catch (CharacterCodingException e) {
            throw new WrongUsage(option + " names " + file + ", which cannot be read as text; save it as UTF-8");
        }
    }
}
