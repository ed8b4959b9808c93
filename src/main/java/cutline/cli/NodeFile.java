package cutline.cli;

import com.mongodb.ConnectionString;
import cutline.cli.input.MongoUris;
import cutline.cli.input.WrongUsage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The file of {@code --node-file}, which holds one URI. */
record NodeFile(Path path) {
    static final String OPTION = "--node-file";

    ConnectionString read() {
        try {
            return MongoUris.parse(OPTION, Files.readString(path).replace("\uFEFF", ""));
        } catch (IOException e) {
            throw new WrongUsage(
                    OPTION + " names " + path + ", which is missing, or is not text that this user may read");
        }
    }
}
