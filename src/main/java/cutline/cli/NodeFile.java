package cutline.cli;

import com.mongodb.ConnectionString;
import cutline.cli.input.MongoUris;
import cutline.cli.input.SavedFiles;
import java.nio.file.Path;

/** The file of {@code --node-file}, which holds one URI. */
record NodeFile(Path path) {
    static final String OPTION = "--node-file";

    ConnectionString read() {
        return MongoUris.parse(OPTION, SavedFiles.text(OPTION, path));
    }
}
