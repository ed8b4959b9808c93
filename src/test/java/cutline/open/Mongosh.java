package cutline.open;

import cutline.lab.sandbox.Checkout;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.Folders;
import java.nio.file.Path;
import java.util.Map;

/** MongoDB's own shell, set to call nobody but the server that it is given. */
record Mongosh(Path home) {
    private static final String SETTINGS = """
            {"enableTelemetry": false, "telemetryEndpoint": "", "updateURL": "", "snippetIndexSourceURLs": ""}
            """;

    Cli.Result eval(String uri, String script) {
        Folders.write(Folders.create(home.resolve(".mongodb/mongosh")).resolve("config"), SETTINGS);
        Path program = Checkout.root().resolve(".tools/mongosh-2.14.4/node_modules/.bin/mongosh");
        return Cli.of(program, Map.of("HOME", home.toString(), "MONGOSH_TELEMETRY_ENDPOINT", ""), home)
                .run(uri, "--quiet", "--eval", script);
    }
}
