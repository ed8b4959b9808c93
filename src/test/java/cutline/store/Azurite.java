package cutline.store;

import com.azure.core.util.BinaryData;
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
    public static final String OTHER_ACCOUNT = "cutlineother";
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
                Map.of("AZURITE_ACCOUNTS", ACCOUNT + ":" + KEY + ";" + OTHER_ACCOUNT + ":" + KEY),
                logs.resolve("azurite.log"));
        process.start();
        process.awaitListening(port);
        for (String account : List.of(ACCOUNT, OTHER_ACCOUNT)) {
            clients(Map.of(AzureClients.ACCOUNT, account, AzureClients.KEY, KEY))
                    .container(StoreAddress.parse(CONTAINER, endpoint()))
                    .create();
        }
    }

    /** Sets a copy in {@link #OTHER_ACCOUNT} apart, as {@code init} does. */
    public void giveIdInOtherAccount(String prefix) {
        clients(Map.of(AzureClients.ACCOUNT, OTHER_ACCOUNT, AzureClients.KEY, KEY))
                .container(StoreAddress.parse(CONTAINER, endpoint()))
                .getBlobClient(prefix + "/id/other")
                .upload(BinaryData.fromBytes(new byte[0]));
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
