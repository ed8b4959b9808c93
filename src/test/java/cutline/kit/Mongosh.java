package cutline.kit;

import cutline.lab.sandbox.Checkout;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.Folders;
import java.nio.file.Path;
import java.util.Map;

/** MongoDB's own shell, set to call nobody but the server that it is given. */
public record Mongosh(Path home) {
    public static final Path PROGRAM = Checkout.root().resolve(".tools/mongosh-2.14.4/node_modules/.bin/mongosh");
    private static final String SETTINGS = """
            {"enableTelemetry": false, "telemetryEndpoint": "", "updateURL": "", "snippetIndexSourceURLs": ""}
            """;

    public Cli.Result eval(String uri, String script) {
        return Cli.of(PROGRAM, setUp(), home).run(uri, "--quiet", "--eval", script);
    }

    /** Writes the settings, and returns the variables that make the shell use them. */
    public Map<String, String> setUp() {
        Folders.write(Folders.create(home.resolve(".mongodb/mongosh")).resolve("config"), SETTINGS);
        return Map.of("HOME", home.toString(), "MONGOSH_TELEMETRY_ENDPOINT", "");
    }
}
