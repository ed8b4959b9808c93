package cutline.checker.fault;

import cutline.lab.sandbox.Folders;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Sandbox;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Copies of all members' disks, or of the bucket, each of one moment, and the way back to them. */
final class VolumeSnapshots {
    private final Rig rig;
    private final Sandbox sandbox;

    VolumeSnapshots(Rig rig) {
        this.rig = rig;
        this.sandbox = rig.sandbox();
    }

    void saveDisks() {
        withClusterDown(member -> copy(member.dataFolder(), rig.savedCopy(member.name())));
    }

    void putDisksBack() {
        withClusterDown(member -> putBack(rig.savedCopy(member.name()), member.dataFolder()));
    }

    /** Returns the moment of the copy. */
    Instant saveBucket() {
        sandbox.store().process().kill();
        Instant saved = Instant.now();
        copy(sandbox.store().bucketFolder(), rig.savedCopy("bucket"));
        sandbox.store().start();
        return saved;
    }

    void putBucketBack(Instant saved) {
        sandbox.store().process().kill();
        putBack(rig.savedCopy("bucket"), sandbox.store().bucketFolder());
        rig.tap().forgetSince(saved);
        sandbox.store().start();
    }

    /** Replaces {@code to}. */
    static void copy(Path from, Path to) {
        Folders.delete(to);
        try (Stream<Path> files = Files.walk(from)) {
            for (Path file : files.toList()) {
                Files.copy(file, to.resolve(from.relativize(file)));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static void putBack(Path copy, Path folder) {
        copy(copy, folder);
        Folders.delete(copy);
    }

    /** The router goes too, as its cached routing would be from the future. */
    private void withClusterDown(Consumer<Node> onDisk) {
        List<Node> nodes = sandbox.cluster().nodes();
        nodes.forEach(Node::pause);
        nodes.forEach(Node::kill);
        sandbox.cluster().members().forEach(onDisk);
        nodes.forEach(node -> node.process().start());
    }
}
