package cutline.kit;

import com.google.common.collect.ObjectArrays;
import cutline.base.Io;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.Folders;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Sandbox;
import cutline.mongo.Access;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;
import org.bson.Document;

/** The loss of a sandbox's config group, and the steps of the runbook that brings it back. */
public record ConfigLoss(Sandbox sandbox, String mongod) {
    public List<Node> members() {
        return sandbox.cluster().config().members();
    }

    /** What the group does from now on is not in the store. */
    public void stopLogging() {
        members().forEach(member -> sandbox.agent(member).kill());
    }

    /** The machines go, with their agents' state folders. */
    public void lose() {
        members().forEach(Node::kill);
        stopLogging();
        members().forEach(Node::wipe);
        members().forEach(member -> Folders.delete(sandbox.stateFolder(member)));
    }

    /** With the least login that will do. */
    public Cli.Running rebuild(List<String> store, Path dir, String... options) {
        String[] command = Stream.of(
                        List.of("rebuild", "--config", "--json", "--dir", dir.toString(), "--mongod", mongod), store)
                .flatMap(List::stream)
                .toArray(String[]::new);
        return sandbox.cli()
                .with("CUTLINE_CLUSTER", sandbox.cluster().uri(Access.BACKUP))
                .start(ObjectArrays.concat(command, options, String.class));
    }

    public Cli.Running rebuild(Path dir, String... options) {
        return rebuild(
                List.of(
                        "--from",
                        sandbox.store().url(),
                        "--endpoint",
                        sandbox.store().endpoint()),
                dir,
                options);
    }

    /** {@code result} is the command's. */
    public void startFrom(Document result) {
        for (Node member : members()) {
            copy(Path.of(result.getString("folder")), member.dataFolder());
            member.start();
        }
        Await.until("a primary", () -> members().stream().anyMatch(Node::isPrimary));
        for (Node member : members()) {
            sandbox.stateFolder(member);
            sandbox.agent(member).start();
        }
    }

    private static void copy(Path from, Path to) {
        Io.run(() -> {
            try (Stream<Path> paths = Files.walk(from)) {
                for (Path path : paths.skip(1).toList()) {
                    Files.copy(path, to.resolve(from.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
                }
            }
        });
    }
}
