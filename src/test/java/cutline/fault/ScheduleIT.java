package cutline.fault;

import static cutline.fault.Drill.CONFIG;
import static org.assertj.core.api.Assertions.assertThat;

import cutline.kit.Lab;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Node;
import java.util.List;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ScheduleIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    @Test
    void ticksRunOnceWhoeverIsAliveAndOneThatMeetsAnOperationIsMadeUp() throws Exception {
        Drill drill = Drill.start(LAB);
        String slow = drill.startBackup("--max-rate", "10KB");
        drill.cli().run("init", "--schedule", "*/5 * * * * *").succeeded();
        Await.until("a postponed tick", () -> drill.cli().run("events").out().contains("postponed: backup " + slow));
        drill.cli().run("cancel", slow).succeeded();

        for (Node member : drill.cluster.group(CONFIG).members()) {
            int before = scheduled(drill).size();
            drill.sandbox.agent(member).kill();
            Await.until("two more ticks", () -> scheduled(drill).size() >= before + 2);
            drill.sandbox.agent(member).start();
        }
        drill.cli().run("init", "--schedule", "off").succeeded();
        Await.until("the last tick", () -> drill.cli().json("status").get("operation") == null);

        List<Document> ticks = scheduled(drill);
        assertThat(ticks).allMatch(tick -> tick.getString("state").equals("done"));
        assertThat(ticks)
                .map(tick -> tick.getString("id"))
                .doesNotHaveDuplicates()
                .allMatch(id -> id.matches(".*[05]-scheduled"));
        assertThat(ticks.getFirst().getBoolean("full")).isTrue();
        assertThat(ticks.subList(1, ticks.size()))
                .allMatch(tick -> tick.get("bytesRead", Number.class).longValue() == 0);
        drill.requireExact(ticks.getLast().getString("id"));
    }

    private static List<Document> scheduled(Drill drill) {
        return drill.cli().json("list").getList("backups", Document.class).stream()
                .filter(backup -> backup.getString("id").endsWith("scheduled"))
                .toList();
    }
}
