package cutline.checker;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.mongodb.ConnectionString;
import com.mongodb.MongoClientSettings;
import com.mongodb.WriteConcern;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import cutline.checker.act.Auditor;
import cutline.checker.act.Backups;
import cutline.checker.act.Camera;
import cutline.checker.act.Clients;
import cutline.checker.act.Database;
import cutline.checker.act.LockedBackups;
import cutline.checker.act.Members;
import cutline.checker.act.Restores;
import cutline.checker.act.Standby;
import cutline.checker.act.Terminal;
import cutline.checker.fault.Nemesis;
import cutline.checker.fault.PlannedFaults;
import cutline.checker.fault.Rig;
import cutline.checker.fault.StandbyFaults;
import cutline.checker.record.AtStandby;
import cutline.checker.record.Command;
import cutline.checker.record.Elsewhere;
import cutline.checker.record.Era;
import cutline.checker.record.History;
import cutline.checker.record.KeptBackup;
import cutline.checker.record.Operation;
import cutline.checker.record.Picture;
import cutline.checker.record.Times;
import cutline.lab.sandbox.Checkout;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.Sandbox;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One run: set up, work under faults, then heal, back up once more and read the store alone. */
final class Recording {
    private static final int SILENCE_LIMIT_MINUTES = 3;

    private final Options options;
    private final Dice dice;
    private final Path folder;
    private final History history;

    Recording(Options options, long seed, Path folder, History history) {
        this.options = options;
        this.dice = new Dice(new SplittableRandom(seed));
        this.folder = folder;
        this.history = history;
    }

    void make() throws IOException {
        Options.Existing existing = options.existing;
        if (existing != null) {
            List<String> store = new ArrayList<>(List.of(existing.store));
            if (existing.endpoint != null) {
                store.addAll(List.of("--endpoint", existing.endpoint));
            }
            Cli cli = Cli.of(
                    Checkout.launcher(), Map.of("CUTLINE_CLUSTER", existing.cluster), folder.resolve("commands"));
            drive(existing.cluster, new Terminal(cli, history, store), null);
            return;
        }
        try (Rig rig = new Rig(folder, options.mongodb, options.storeKind)) {
            List<String> store = rig.storeArguments();
            try {
                drive(rig.sandbox().cluster().uri(), new Terminal(rig.sandbox().cli(), history, store), rig);
            } finally {
                rig.sandbox().destroyCluster();
                rig.recordStoreInto(history);
            }
        }
    }

    private void drive(String uri, Terminal terminal, @Nullable Rig rig) throws IOException {
        try (MongoClient client = connect(uri);
                Sandbox spare = options.standby && rig != null ? rig.startStandbyCluster() : null;
                History ofSpare =
                        spare == null ? null : new History(spare.logs().resolve("history.log"));
                Closeable _ = ofSpare == null ? null : () -> handToTheRules(ofSpare);
                StandbyFaults _ = spare == null ? null : new StandbyFaults(spare, history, dice.split())) {
            Database database = new Database(client, options.megabytes);
            database.seed(dice.split());
            Camera camera = new Camera(database, history);
            history.add(new Era(camera.now().mark()));
            String retain = options.retain.toSeconds() + "s";
            terminal.insist(terminal.withStore("--store", "init", "--schedule", "off", "--retain", retain));
            if (options.keepDaily) {
                terminal.insist("init", "--keep-daily", "2d");
            }
            Auditor auditor = new Auditor(terminal, camera, history, folder);
            Backups backups = new Backups(terminal, camera, auditor, history, database.bytesEach());
            Picture first;
            Standby standby = null;
            try (Clients clients = new Clients(database, camera, history, dice.split());
                    Members members = new Members(database, terminal, history, rig != null)) {
                clients.start();
                first = backups.hourlyForSure();

                if (options.keepDaily) {
                    history.add(new KeptBackup(first.mark().time()));
                }
                try (auditor;
                        Nemesis nemesis =
                                rig == null ? null : new Nemesis(rig, options.faults, history, dice.split())) {
                    members.keepGlancing(dice.split());
                    auditor.start(dice.split());
                    if (nemesis != null) {
                        nemesis.start();
                    }
                    Restores restores = new Restores(
                            terminal,
                            database,
                            clients,
                            camera,
                            auditor,
                            members,
                            history,
                            options.retain,
                            options.methods);
                    if (spare != null) {
                        standby = new Standby(
                                spare, terminal.at(spare.cli(), requireNonNull(ofSpare)), backups, restores);
                        standby.follow();
                    }
                    new Operator(
                                    backups,
                                    restores,
                                    rig == null || nemesis == null
                                            ? null
                                            : new PlannedFaults(rig, nemesis, options.swapFaults, history),
                                    standby,
                                    history)
                            .work(options.opening, Instant.now().plus(options.length), options.steps, dice.split());
                }
                clients.close();
                members.compare();
                if (rig != null) {
                    history.add(rig.sideFiles());
                }
            }
            Picture judged = camera.now();
            Picture last = backups.hourlyForSure();
            terminal.run("prune");
            terminal.run("verify");
            LockedBackups locked = new LockedBackups(backups);
            if (rig != null && !locked.all().isEmpty()) {
                wipeAmidWork(locked, database, rig);
                restoreEachElsewhere(locked, terminal, rig);
                return;
            }
            if (standby != null) {
                standby.followAMove();
                judged = camera.now();
                standby.awaitReached(judged.mark().time());
            }
            if (rig != null) {
                rig.loseCluster();
            }
            auditor.readStoreAlone(last, dice.split());
            if (options.keepDaily) {
                auditor.readStoreAlone(first, dice.split());
            }
            if (standby != null) {
                standby.promote(Suppliers.ofInstance(judged));
            } else if (rig != null) {
                restoreElsewhere(judged, terminal, rig);
            }
        }
    }

    private void handToTheRules(History ofStandby) {
        ofStandby.all(Record.class).forEach(event -> history.add(new AtStandby(event)));
    }

    /** The agents go on for a while with what is left. */
    private void wipeAmidWork(LockedBackups locked, Database database, Rig rig) {
        try (Clients clients = new Clients(database, locked.backups().camera(), history, dice.split());
                Nemesis nemesis = new Nemesis(rig, options.faults, history, dice.split())) {
            clients.start();
            nemesis.start();
            locked.awaitLocks();
            history.note("the wipe left " + rig.wipeStore());
            sleepUninterruptibly(dice.seconds(20, 60));
        }
        rig.loseCluster();
    }

    /** First beside what the agents wrote after the wipe, and then from the locked objects alone. */
    private void restoreEachElsewhere(LockedBackups locked, Terminal old, Rig rig) {
        try (Sandbox fresh = rig.startAnotherCluster()) {
            locked.all().forEach(backup -> restoreInto(fresh, backup.picture(), old));
            history.note("the second wipe left " + rig.wipeStore());
            old.insist(old.withStore("--from", "verify"));
            locked.all().forEach(backup -> restoreInto(fresh, backup.picture(), old));
        }
    }

    private void restoreElsewhere(Picture target, Terminal old, Rig rig) {
        try (Sandbox fresh = rig.startAnotherCluster()) {
            restoreInto(fresh, target, old);
        }
    }

    private void restoreInto(Sandbox fresh, Picture target, Terminal old) {
        Terminal terminal = old.at(fresh.cli(), history);
        String time = Times.spell(target.mark().time());
        Command request = terminal.run(terminal.withStore(
                "--from",
                "restore",
                "--time",
                time,
                "--yes",
                "--method",
                options.methods.contains("files") ? "files" : "load"));
        Operation restore = terminal.follow(request, false);
        Camera camera = new Camera(new Database(fresh.cluster().client(), options.megabytes), history);
        history.add(new Elsewhere(restore, target, camera.nowOffTheRecord()));
    }

    private static MongoClient connect(String uri) {
        return MongoClients.create(MongoClientSettings.builder()
                .applyConnectionString(new ConnectionString(uri))
                .writeConcern(WriteConcern.MAJORITY)
                .applyToSocketSettings(socket -> socket.readTimeout(SILENCE_LIMIT_MINUTES, TimeUnit.MINUTES))
                .build());
    }
}
