import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Sandbox;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Stands in for separate machines: each shard member, with whatever runs beside it, has cores of its own. */
record Hosts(Sandbox sandbox, int coresEach) {
    List<Node> members() {
        return sandbox.cluster().shards().stream()
                .flatMap(shard -> shard.members().stream())
                .toList();
    }

    /** The config group, the router and the store share the cores that are left. */
    void pinAll() {
        String rest = members().size() * coresEach + "-" + (Runtime.getRuntime().availableProcessors() - 1);
        sandbox.processes().stream().filter(Child::isAlive).forEach(process -> pin(process, rest));
        for (Node member : members()) {
            pin(member);
            pin(sandbox.agent(member).handle().pid(), cores(member));
        }
    }

    void pin(Node member) {
        pin(member.process(), cores(member));
    }

    Child start(Node member, String name, List<String> command) {
        List<String> pinned = new ArrayList<>(List.of("taskset", "-c", cores(member)));
        pinned.addAll(command);
        return launch(member.name() + "-" + name, pinned);
    }

    void run(Node member, String name, List<String> command) {
        require(start(member, name, command));
    }

    static void require(Child child) {
        if (child.awaitExit() != 0) {
            throw new IllegalStateException(child + " failed. " + child.logTail());
        }
    }

    private void pin(Child process, String cores) {
        pin(process.handle().pid(), cores);
    }

    /** A thread that ends while taskset walks the list makes it fail, so it is tried until it passes. */
    private void pin(long pid, String cores) {
        Await.until(
                "taskset", () -> launch("taskset", List.of("taskset", "-apc", cores, "" + pid)).awaitExit() == 0);
    }

    private Child launch(String name, List<String> command) {
        Path log = sandbox.logs().resolve(name + ".log");
        Child child = new Child(name, command, sandbox.environment(), log);
        child.start();
        return child;
    }

    private String cores(Node member) {
        int first = members().indexOf(member) * coresEach;
        return first + "-" + (first + coresEach - 1);
    }
}
