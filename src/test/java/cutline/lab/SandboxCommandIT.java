package cutline.lab;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.kit.Lab;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class SandboxCommandIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    @Test
    void upServesTheLabCommandsAndDownLeavesNothing() {
        Path folder = LAB.newFolder();
        Cli plain = LAB.cli();
        LAB.closing(() -> plain.run("sandbox", "down", "--dir", folder.toString()));
        Document up = plain.json("sandbox", "up", "--shards", "1", "--members", "1", "--dir", folder.toString());
        assertThat(plain.run("sandbox", "up", "--dir", folder.toString()).status())
                .isEqualTo(3);

        Cli cli = plain.with("CUTLINE_CLUSTER", up.getString("cluster"));
        String capture = LAB.newFolder().resolve("capture").toString();
        assertThat(cli.json("lab", "seed", "--size", "1MB").getInteger("shipments"))
                .isEqualTo(1_000);
        cli.json("lab", "capture", capture);
        assertThat(cli.run("lab", "compare", capture).status()).isZero();
        assertThat(cli.json("lab", "load", "--size", "1MB", "--for", "2s", "--rate", "100")
                        .getInteger("writes"))
                .isPositive();
        assertThat(cli.run("lab", "compare", capture).status()).isOne();

        List<ProcessHandle> processes = up.getList("members", Document.class).stream()
                .flatMap(member -> Stream.of(member.getInteger("pid"), member.getInteger("agentPid")))
                .map(pid -> ProcessHandle.of(pid).orElseThrow())
                .toList();
        assertThat(cli.json("sandbox", "down", "--dir", folder.toString()).getInteger("ended"))
                .isEqualTo(6);
        assertThat(processes)
                .hasSize(4)
                .allMatch(process -> process.info().command().isEmpty());
        assertThat(folder).isEmptyDirectory();
    }

    @Test
    void downSparesALaterProcessWithARecordedId() throws IOException {
        Process bystander = new ProcessBuilder("sleep", "600").start();
        LAB.closing(bystander::destroy);
        Path folder = LAB.newFolder();
        Files.writeString(folder.resolve("processes"), bystander.pid() + " 2020-01-01T00:00:00Z store\n");
        assertThat(LAB.cli().json("sandbox", "down", "--dir", folder.toString()).getInteger("ended"))
                .isZero();
        assertThat(bystander.isAlive()).isTrue();
    }

    @Test
    void aFolderWithSomeoneElsesDataIsLeftAlone() {
        Path folder = LAB.newFolder();
        Path precious = Folders.write(Folders.create(folder.resolve("data")).resolve("precious"), "x");
        assertThat(LAB.cli().run("sandbox", "up", "--dir", folder.toString()).status())
                .isEqualTo(3);
        assertThat(LAB.cli().run("sandbox", "down", "--dir", folder.toString()).status())
                .isZero();
        assertThat(precious).exists();
    }
}
