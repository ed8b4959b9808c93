package cutline.checker.fault;

import cutline.checker.Dice;
import cutline.checker.Loops;
import cutline.checker.record.History;
import cutline.checker.record.Outage;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Sandbox;
import java.time.Duration;
import java.time.Instant;

/** Keeps killing or freezing one of a standby's members, agents and routers. */
public final class StandbyFaults implements AutoCloseable {
    private static final int LONGEST_FAULT_S = 12;
    private static final int LONGEST_REST_S = 24;

    private final Sandbox standby;
    private final History history;
    private final Loops loops = new Loops();

    public StandbyFaults(Sandbox standby, History history, Dice dice) {
        this.standby = standby;
        this.history = history;
        loops.repeat(() -> dice.seconds(1, LONGEST_REST_S), () -> breakOne(dice));
    }

    private void breakOne(Dice dice) {
        Node node = dice.pick(standby.cluster().nodes());
        boolean hitsAgent = standby.cluster().members().contains(node) && dice.oneIn(2);
        Child victim = hitsAgent ? standby.agent(node) : node.process();
        boolean kills = dice.oneIn(2);
        String kind = (kills ? "KILL_" : "PAUSE_") + (hitsAgent ? "STANDBY_AGENT" : "STANDBY_SERVER");
        Duration span = dice.seconds(0, LONGEST_FAULT_S);
        Instant from = Instant.now();
        history.note("injecting " + kind + " on " + node + " for " + span);
        if (!kills) {
            NodeFaults.during(span, victim::pause, victim::resume);
        } else {
            NodeFaults.during(span, victim::kill, hitsAgent ? victim::start : node::start);
        }
        history.add(new Outage(kind, node.name(), from, Instant.now(), false));
    }

    @Override
    public void close() {
        loops.close();
    }
}
