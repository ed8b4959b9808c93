package cutline.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.sun.jdi.VirtualMachine;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.AgentSpec;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.Folders;
import cutline.store.StoreAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Predicate;

class FolderStoreIT extends StoreKindDrill {
    private Path folder;

    @Override
    Drill start() throws IOException {
        folder = LAB.newFolder();
        return Drill.startOn(
                LAB,
                StoreAddress.parse("file://" + folder, null),
                member -> AgentSpec.beside(member).with("CUTLINE_JAVA_OPTS", HeldLink.JVM_OPTION));
    }

    @Override
    BiFunction<Child, Predicate<String>, HeldWrite> holds() {
        Map<Child, VirtualMachine> jvms = Maps.toMap(drill.sandbox.agents(), HeldLink::attach);
        return (agent, key) -> new HeldLink(jvms.get(agent), key);
    }

    @Override
    void goOnFrom(Snapshot restored) throws IOException {
        Cli cli = drill.cli();
        String bucket = drill.sandbox.store().url();
        cli.json("copy", "--to", bucket, "--to-endpoint", drill.store.endpoint());
        cli.run("verify", "--from", bucket, "--endpoint", drill.store.endpoint())
                .succeeded();
        assertThat(cli.run("doctor").out()).contains("Not checked for file://");

        Path mount = LAB.newFolder();
        cli.json("copy", "--to", "file://" + mount);
        Files.move(mount, LAB.newFolder().resolve("away"));
        Folders.create(mount);
        assertThat(cli.run("init", "--store", "file://" + mount).err()).contains("is mounted");

        Path unmounted = Files.move(folder, LAB.newFolder().resolve("away"));
        Folders.create(folder);
        assertThat(List.of(cli.run("list"), cli.run("init", "--store", "file://" + folder)))
                .allMatch(result -> result.status() == 1 && result.err().contains("is mounted"));
        assertThat(folder.resolve(".cutline")).doesNotExist();

        // A copy differs from the folder in that it lacks the newest token.
        Folders.delete(unmounted.resolve("probe"));
        Folders.delete(folder);
        Files.move(unmounted, folder);
        Child agent = drill.sandbox.agents().getLast();
        agent.kill();
        agent.start();
        Await.until("the agent to stand back", () -> agent.log().contains("is not the folder"));
        assertThat(List.of(cli.run("list"), cli.run("prune")))
                .allMatch(result -> result.err().contains("is not the folder"));
        cli.run("init", "--take-over").succeeded();
        Await.until("the agent to work", () -> agent.log().matches("(?s).*is not the folder.*can work again.*"));
    }
}
