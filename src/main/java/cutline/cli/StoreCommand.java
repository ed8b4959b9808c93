package cutline.cli;

import cutline.base.Failure;
import cutline.store.server.DirectoryServer;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkClientException;

/** {@code cutline store}. */
@Command(name = "store", description = "Serve a local folder as an S3 store.", subcommands = StoreCommand.Serve.class)
public final class StoreCommand {
    @Command(
            name = "serve",
            description = {
                "Serve a folder as an S3 store, in the foreground. Each folder in it is a bucket.",
                "Clients must sign with the server's AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY."
            },
            footer = {
                "%nExample:",
                "  mkdir -p /srv/store/backups",
                "  cutline store serve --dir /srv/store --port 9000",
                "  cutline init --store s3://backups/prod --endpoint http://127.0.0.1:9000"
            })
    static final class Serve implements Callable<Integer> {
        private static final int MAX_PORT = 65_535;

        @Spec
        CommandSpec spec;

        @Option(
                names = "--dir",
                required = true,
                paramLabel = "DIR",
                description = "The folder that holds the buckets.")
        Path directory;

        @Option(names = "--port", required = true, paramLabel = "P", description = "The port to listen on.")
        int port;

        @Option(
                names = "--bind",
                paramLabel = "ADDRESS",
                description = "The address to listen on (default: ${DEFAULT-VALUE}). Traffic is plain HTTP.")
        String host = DirectoryServer.LOOPBACK;

        @Override
        public Integer call() throws InterruptedException {
            if (port < 0 || port > MAX_PORT) {
                throw new ParameterException(spec.commandLine(), "--port must be from 0 to " + MAX_PORT);
            }
            try (DirectoryServer server = DirectoryServer.start(directory, host, port, credentials())) {
                spec.commandLine().getErr().println("Serving " + directory + " at " + server.endpoint());
                server.join();
            }
            return 0;
        }

        private static AwsCredentials credentials() {
            try {
                return EnvironmentVariableCredentialsProvider.create().resolveCredentials();
            } catch (SdkClientException e) {
                throw new Failure(
                        "the server has no key to check requests against. Set AWS_ACCESS_KEY_ID and"
                                + " AWS_SECRET_ACCESS_KEY to values of your choice, and give its clients the same.",
                        e);
            }
        }
    }
}
