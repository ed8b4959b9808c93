package cutline.tools.bench;

import cutline.lab.sandbox.Cli;
import cutline.store.server.DirectoryServer;
import java.nio.file.Path;
import java.util.Map;
import nl.altindag.ssl.SSLFactory;

/** Where a benchmark's clients reach its store, and the variables that they need for that. */
record StoreEndpoint(String url, Map<String, String> environment) {
    private static final String PASSWORD = "throwaway";

    static StoreEndpoint plain(DirectoryServer server) {
        return new StoreEndpoint(server.endpoint(), Map.of());
    }

    /** With a certificate that it makes in {@code folder}. */
    static StoreEndpoint overTls(DirectoryServer server, Path folder) {
        Path keys = folder.resolve("store.p12");
        Path certificate = folder.resolve("store.pem");
        Cli keytool =
                Cli.of(Path.of(System.getProperty("java.home"), "bin", "keytool"), Map.of(), folder.resolve("keytool"));
        keytool.run(
                        "-genkeypair",
                        "-keyalg",
                        "RSA",
                        "-dname",
                        "CN=store",
                        "-ext",
                        "san=ip:" + DirectoryServer.LOOPBACK,
                        "-keystore",
                        keys.toString(),
                        "-storepass",
                        PASSWORD)
                .succeeded();
        keytool.run(
                        "-exportcert",
                        "-rfc",
                        "-file",
                        certificate.toString(),
                        "-keystore",
                        keys.toString(),
                        "-storepass",
                        PASSWORD)
                .succeeded();
        SSLFactory identity = SSLFactory.builder()
                .withIdentityMaterial(keys, PASSWORD.toCharArray())
                .build();
        return new StoreEndpoint(
                server.alsoOverTls(identity.getSslContext()), Map.of("AWS_CA_BUNDLE", certificate.toString()));
    }
}
