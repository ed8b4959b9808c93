package cutline.checker.act;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import cutline.checker.Dice;
import cutline.checker.fault.CommandDelay;
import cutline.checker.fault.PlannedFaults;
import cutline.checker.fault.SwapFaults;
import cutline.checker.record.Command;
import cutline.checker.record.History;
import cutline.checker.record.LastingFault;
import cutline.checker.record.LateDelivery;
import cutline.checker.record.Operation;
import cutline.checker.record.Picture;
import cutline.checker.record.Restore;
import cutline.checker.record.SharedBuild;
import cutline.checker.record.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Backups and restores under faults that do not pass by themselves, and commands that arrive after their restore. */
public record Delays(Backups backups, Restores restores, Clients clients, PlannedFaults faults) {
    /** Agents try the store every minute, so {@code status} has had time to tell. */
    private static final int LONGEST_FULL_S = 120;
    /** The manual gives agents about 5 s to undo a late write block. */
    private static final Duration LATE_COMMANDS_SETTLE = Duration.ofSeconds(8);

    /** The member stays frozen until the backups have ended, so waiting for it cannot pass for going round it. */
    public void backUpPastFrozenPrimary(Dice dice) {
        Terminal terminal = backups.terminal();
        terminal.awaitIdle();
        List<Operation> ended = new ArrayList<>();
        faults.keepUp(LastingFault.Kind.FROZEN_PRIMARY, () -> {
            for (String[] backup : dice.shuffled(Backups.WAITED_FOR)) {
                ended.add(terminal.follow(terminal.run(backup), false));
            }
        });
        // A snapshot read would have waited for the prepared transaction.
        ended.forEach(backups::readBack);
    }

    public void backUpIntoFullStore(Dice dice) {
        Terminal terminal = backups.terminal();
        terminal.awaitIdle();
        List<Command> request = new ArrayList<>();
        faults.keepUp(LastingFault.Kind.FULL_STORE, () -> {
            request.add(terminal.run(Backups.QUICK));
            sleepUninterruptibly(dice.seconds(LONGEST_FULL_S / 2, LONGEST_FULL_S));
        });
        backups.readBack(terminal.follow(request.getFirst(), false));
    }

    public void restoreUnder(LastingFault.Kind kind, Dice dice) {
        boolean fromStore = kind == LastingFault.Kind.FULL_STORE && dice.oneIn(2);
        String method = dice.pick(fromStore ? restores.stagingMethods() : restores.methods());
        restores.under(method, restore -> faults.keepUp(kind, restore), fromStore, dice);
    }

    public void restoreFromThrottledStore(Dice dice) {
        int requestsASecond = 20 + dice.below(40);
        restores.under(
                dice.pick(restores.methods()), restore -> faults.throttleStore(requestsASecond, restore), false, dice);
    }

    public void restoreByFilesWithoutAMember(Dice dice) {
        Dice own = dice.split();
        SwapFaults.Kind kind = own.pick(faults.swapFaults());
        String method = switch (kind) {
            case AWAITED_BUILD -> "files --wait-for all";
            case HOLD_BUILD -> own.pick(List.of("files", "files --wait-for majority"));
            default -> "files";
        };
        restores.under(method, restore -> faults.disturbSwap(kind, own, restore), false, dice);
    }

    public void restoreByFilesPastAFailingPeer(Dice dice) {
        Dice own = dice.split();
        List<String> sound = new ArrayList<>();
        restores.uncancelled("files", restore -> sound.addAll(faults.disturbPeer(own, restore)), dice);
        Operation restore = restores.history().all(Restore.class).getLast().operation();
        if (restore.isDone() && restore.request().arguments().contains("files")) {
            Terminal terminal = restores.terminal();
            Command explained = terminal.until(
                    "explain to answer", () -> terminal.run("explain", restore.id(), "--members"), Command::succeeded);
            Map<String, Long> fromPeers = explained.rows("members").stream()
                    .filter(member -> sound.contains(Command.text(member, "host")))
                    .collect(Collectors.toMap(
                            member -> Command.text(member, "host"),
                            member -> member.getNumber("peerBytes").longValue()));
            restores.history().add(new SharedBuild(restore.id(), fromPeers));
        }
    }

    /** Between the restore and the delivery, users change what the late commands would set again. */
    public void deliverCommandsLate(Dice dice) {
        CommandDelay delay = faults.rig().commandDelay();
        Camera camera = restores.camera();
        History history = restores.history();
        restores.database().changeExpiry(dice);
        delay.arm(dice);
        restores.whole(dice.pick(restores.methods()), dice);
        delay.disarm();
        sleepUninterruptibly(dice.seconds(2, 6));
        clients.close();
        restores.database().changeExpiry(dice);
        Picture before = camera.now();
        List<String> commands = delay.deliver();
        sleepUninterruptibly(LATE_COMMANDS_SETTLE);
        Writer writer = new Writer(restores.database(), 0, null, dice);
        restores.terminal()
                .until(
                        "writes to be let in after " + commands,
                        () -> history.add(writer.insertLate()),
                        Write::isAcknowledged);
        history.add(new LateDelivery(commands, before, camera.now()));
        restores.members().compare();
        clients.start();
    }
}
