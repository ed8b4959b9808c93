package cutline.story;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import cutline.kit.Lab;
import cutline.kit.MarkdownLinks;
import cutline.lab.sandbox.Checkout;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Sandbox;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The archive, unpacked outside the checkout, does the main job on its own trimmed runtime. */
class PackageIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    @TempDir
    Path home;

    @Test
    void restoresFromAnEncryptedStoreByEveryRoute() throws IOException {
        Path launcher = install();
        Sandbox sandbox = LAB.sandboxWithoutAgents(ClusterSpec.sharded(1).members(1));
        Map<String, String> environment = new HashMap<>(sandbox.environment());
        environment.put("JAVA_HOME", home.resolve("no-java").toString());
        environment.put("CUTLINE_KEY_FILE", home.resolve("key.json").toString());
        Cli cutline = sandbox.cli(launcher, environment);
        cutline.json("key", "create");
        for (Node member : sandbox.cluster().members()) {
            List<String> command = List.of(
                    launcher.toString(),
                    "agent",
                    "--node",
                    member.uri(),
                    "--state-dir",
                    sandbox.stateFolder(member).toString());
            Map<String, String> own = new HashMap<>(environment);
            own.put("CUTLINE_START_COMMAND", member.startCommand());
            Child agent =
                    new Child(member.name(), command, own, sandbox.logs().resolve("agent-" + member.name() + ".log"));
            LAB.<AutoCloseable>closing(agent::kill);
            agent.start();
        }
        String good = home.resolve("good.bson").toString();
        cutline.json("lab", "seed", "--size", "2MB");
        cutline.json(
                "init",
                "--store",
                sandbox.store().url(),
                "--endpoint",
                sandbox.store().endpoint(),
                "--schedule",
                "off");
        cutline.json("lab", "capture", good);
        String backup = cutline.json("backup").getString("id");

        for (String method : List.of("rewind", "load", "files")) {
            cutline.json("lab", "load", "--size", "2MB", "--for", "1s");
            assertThat(cutline.run("lab", "compare", good).status()).isEqualTo(1);
            cutline.json("restore", "--backup", backup, "--method", method, "--yes");
            assertThat(cutline.run("lab", "compare", good).succeeded().out()).contains("Equal");
        }
        String justNow = Instant.now().truncatedTo(ChronoUnit.SECONDS).toString();
        assertThat(cutline.json("get", "tollmere.depots", "--id", "1", "--time", justNow))
                .containsEntry("_id", 1);
        assertThat(sandbox.cli().run("list").err()).contains("this store is encrypted");
    }

    private Path install() throws IOException {
        Path dist = home.resolve("dist");
        Path opt = Files.createDirectory(home.resolve("opt"));
        run(Checkout.root().resolve("scripts/package"), "--built", dist.toString());
        run(Path.of("env"), "--chdir", dist.toString(), "sha256sum", "--check", "SHA256SUMS");
        Path archive = Iterables.getOnlyElement(Iterables.filter(
                MoreFiles.listFiles(dist), file -> file.toString().endsWith(".tar.gz")));
        run(Path.of("tar"), "-xzf", archive.toString(), "-C", opt.toString());
        Path top = Iterables.getOnlyElement(MoreFiles.listFiles(opt));
        assertThat(List.of("README.md", "CHANGELOG.md", "docs/runbooks.md", "journal/README.md"))
                .allSatisfy(page -> assertThat(top.resolve(page)).isRegularFile());
        assertThat(MarkdownLinks.brokenUnder(top)).isEmpty();
        return Files.createSymbolicLink(home.resolve("cutline"), top.resolve("bin/cutline"));
    }

    private static void run(Path program, String... arguments) {
        Cli.of(program, Map.of(), LAB.newFolder()).run(arguments).succeeded();
    }
}
