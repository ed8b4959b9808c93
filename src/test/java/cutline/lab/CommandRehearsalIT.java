package cutline.lab;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.cli.Main;
import cutline.kit.Lab;
import cutline.lab.generated.CommandRehearsal;
import cutline.lab.sandbox.LocalStore;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import cutline.store.Stores;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A rehearsed command that fails early only makes the start-up cache poorer, so nothing else would show it. */
class CommandRehearsalIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    @Test
    void theStandInServerSaysAllThatReadingCommandsAsk() throws IOException {
        LocalStore local = LAB.store();
        StoreAddress address = StoreAddress.parse(local.url(), local.endpoint());
        List<String> succeeded = new ArrayList<>();
        StringWriter errors = new StringWriter();

        try (ObjectStore store = Stores.open(address)) {
            CommandRehearsal.run(address, store, command -> {
                if (Main.run(new PrintWriter(Writer.nullWriter()), new PrintWriter(errors), command) == 0) {
                    succeeded.add(command[0]);
                }
            });
        }

        assertThat(succeeded).as(errors::toString).contains("status", "list", "changes", "diff");
    }
}
