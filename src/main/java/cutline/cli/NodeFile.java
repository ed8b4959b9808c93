package cutline.cli;

import cutline.cli.input.SavedFiles;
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
        return MongoUris.parse(OPTION, SavedFiles.text(OPTION, path));
    }
}
