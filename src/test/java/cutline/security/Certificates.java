package cutline.security;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import cutline.lab.sandbox.Checkout;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Folders;
import java.nio.file.Path;
import java.util.Map;

/** A throwaway authority with a server's and a client's certificate, made by the OpenSSL that comes with MongoDB. */
public record Certificates(Path folder) {
    static final String CLIENT_SUBJECT = "CN=cutline,OU=backup,O=Tollmere";
    static final String CLIENT_KEY_PASSWORD = "key-s3cret-Zq81";

    public static Certificates make(Path folder) {
        Certificates made = new Certificates(Folders.create(folder));
        made.issue("ca", "/CN=Test authority", "-noenc -addext basicConstraints=critical,CA:TRUE");
        String signed = "-CA %s -CAkey %s -addext basicConstraints=CA:FALSE "
                .formatted(folder.resolve("ca.crt"), folder.resolve("ca.key"));
        made.issue(
                "server", "/O=Tollmere/OU=database/CN=server", signed + "-noenc -addext subjectAltName=IP:127.0.0.1");
        made.issue(
                "localhost",
                "/O=Tollmere/OU=database/CN=localhost",
                signed + "-noenc -addext subjectAltName=DNS:localhost");
        made.issue("client", "/O=Tollmere/OU=backup/CN=cutline", signed + "-passout pass:" + CLIENT_KEY_PASSWORD);
        made.issue("stranger", "/CN=Another authority", "-noenc -addext basicConstraints=critical,CA:TRUE");
        return made;
    }

    public Path authority() {
        return folder.resolve("ca.crt");
    }

    /** A certificate and its key. */
    public Path pem(String name) {
        return folder.resolve(name + ".pem");
    }

    private void issue(String name, String subject, String options) {
        Path key = folder.resolve(name + ".key");
        Path certificate = folder.resolve(name + ".crt");
        Path config = Folders.write(folder.resolve("empty.cnf"), "");
        String request = "req -x509 -days 2 -newkey rsa:2048 -config %s -keyout %s -out %s %s -subj"
                .formatted(config, key, certificate, options);
        Cli openssl = Cli.of(
                Checkout.mongoProgram(ClusterSpec.DEFAULT_VERSION, "openssl"), Map.of(), folder.resolve("openssl"));
        openssl.run(ObjectArrays.concat(request.split(" ", -1), subject)).succeeded();
        Folders.write(pem(name), Folders.read(certificate) + Folders.read(key));
        assertThat(pem(name)).content().contains("PRIVATE KEY");
    }
}
