package cutline.store;

import cutline.lab.sandbox.Checkout;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Ports;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Microsoft's emulator of Azure Blob Storage, on loopback, with one container in memory. */
public final class Azurite implements Emulator {
    public static final String CONTAINER = "az://backups";
    static final String ACCOUNT = "cutlinetest";
    static final String KEY = "Y3V0bGluZS10ZXN0LXNlY3JldA==";
    static final Map<String, String> CREDENTIALS = Map.of(AzureClients.ACCOUNT, ACCOUNT, AzureClients.KEY, KEY);

    private final int port = Ports.take();
    private final Child process;

    public Azurite(Path logs) {
        Path program = Checkout.root().resolve(".tools/azurite-3.37.0/node_modules/.bin/azurite-blob");
        process = new Child(
                "azurite",
                List.of(
                        "node",
                        program.toString(),
                        "--disableTelemetry",
                        "--silent",
                        "--inMemoryPersistence",
                        "--blobHost",
                        Ports.HOST,
                        "--blobPort",
                        "" + port),
                Map.of("AZURITE_ACCOUNTS", ACCOUNT + ":" + KEY),
                logs.resolve("azurite.log"));
        process.start();
        process.awaitListening(port);
        clients(CREDENTIALS)
                .container(StoreAddress.parse(CONTAINER, endpoint()))
                .create();
    }

    static AzureClients clients(Map<String, String> variables) {
        return new AzureClients(name -> Optional.ofNullable(variables.get(name)));
    }

    @Override
    public String endpoint() {
        return "http://" + Ports.HOST + ":" + port;
    }

    @Override
    public void close() {
        process.kill();
    }
}
