package cutline.lab.sandbox;

import cutline.base.Failure;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;

/** The checkout that this code was built in, and the programs that the scripts put there. */
public final class Checkout {
    static final String LAUNCHER_VARIABLE = "CUTLINE_LAUNCHER";

    private Checkout() {}

    /** Both {@code target/cutline.jar} and {@code target/classes} lie two levels below it. */
    public static Path root() {
        String code = Checkout.class
                .getProtectionDomain()
                .getCodeSource()
                .getLocation()
                .toString();
        return Path.of(URI.create(code)).resolve("../..").normalize();
    }

    /** CUTLINE_LAUNCHER names another build's {@code bin/cutline}, so that today's benchmark can time an old commit. */
    public static Path launcher() {
        return root().resolve(System.getenv().getOrDefault(LAUNCHER_VARIABLE, "bin/cutline"));
    }

    public static Path mongoProgram(String version, String name) {
        Path program = root().resolve(".tools/mongodb-" + version + "/bin/" + name);
        if (!Files.isExecutable(program)) {
            throw new Failure("MongoDB " + version + " is not installed: there is no " + program
                    + ". It comes with a checkout and not with a package: scripts/build installs "
                    + ClusterSpec.DEFAULT_VERSION + " and scripts/test the others.");
        }
        return program;
    }
}
