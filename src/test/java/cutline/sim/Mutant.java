package cutline.sim;

import cutline.kit.ChangedSource;
import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/** The product with one safeguard taken out of its source. */
enum Mutant {
    NO_SEAL("chain/Chain.java", "Link<S, E> seal = seal(token, holder, SLOTS_AHEAD);", """
            Link<S, E> last = tail();
            long end = last.nextSlot() + SLOTS_AHEAD;
            List<Long> slots = new ArrayList<>(last.reserved());
            LongStream.range(last.nextSlot(), end).forEach(slots::add);
            Link<S, E> seal = new Link<>(last.index(), token, holder, true, last.appends(), end, slots, last.state(), List.of());
            """),
    NO_WAIT_FOR_MIRRORS(
            "standby/protocol/StandbyLeader.java",
            "return report.turn() == state.turn() && report.done();",
            "return report.done();"),
    NO_PAUSE_BEFORE_A_LOAD(
            "standby/protocol/Follower.java", " && report.obstacleTurn() <= state.loadsAllowedThrough()", ""),
    NO_PLUGS("chain/Chain.java", "plug(reserved.subList(0, inherited));", ""),
    NO_TOKEN_CHECK("chain/Chain.java", "if (tail.token() >= token) {", "if (tail.token() == CLOSED) {"),
    NO_LOOK_AFTER_SEALING(
            "chain/Chain.java", "links.create(index, seal);", "if (links.create(index, seal)) { return seal; }"),
    NO_FLOOR("archive/Ledger.java", "if (time.isBefore(state.floor())", "if (false"),
    NO_PINS("retention/Garbage.java", "return !pins.isEmpty()", "return false"),
    NO_FRESH_TIME(
            "backup/BackupJob.java",
            "new Part(copied, readyAt,",
            "new Part(copied, copied == null ? ClusterTime.MIN : readyAt,"),
    NO_LOCK_FOR_THE_CUT("backup/Cut.java", "throw new Fenced(\"backup \" + id + \" has ended\", 0);", ""),
    NO_ANSWER_TO_A_DOUBT("backup/MajorityWatch.java", "doubts.dispel(raised);", ""),
    NO_LINEAGE("owner/OwnerCheck.java", "return lineage.allowsDescent() ||", "return true ||"),
    NO_MORE_THAN_SILENCE("owner/OwnerWatch.java", "check.hasProof(evidence)", "true"),
    NO_SECOND_WRITER("owner/OwnerWatch.java", "foreignEnds.size() >= ENDS_OF_A_LIVE_LOG", "false"),
    NO_HOSTS("owner/StoreOwner.java", "known.isEmpty() || !Collections.disjoint(known, members)", "true"),
    NO_LOCK_FOR_A_MOVE("owner/StoreMove.java", "tables.lock().hold();", ""),
    NO_STORE_ID("owner/StoreMove.java", "new StoreIds(control).wasMetAt(old, archive.store())", "true"),
    NO_CONDITION_FOR_A_MOVE("owner/StoreMove.java", ".replace(stored,", ".replace(archive.exclusions().last(),"),
    NO_LOOK_BACK("chain/Chain.java", "return store.get(link).isEmpty();", "return false;"),
    NO_SECOND_LOOK("retention/Retention.java", "earlier.alsoIn(now).tryDelete", "earlier.tryDelete"),
    NO_STORE_CLOCK(
            "retention/ExpiryRule.java", "presentSecond(leader.get())", "leader.get().log().settled().seconds()"),
    NO_PROOF("restore/protocol/SwitchStep.java", "found.getFirst().or(() -> rewritten)", "rewritten"),
    NO_DIRTY_SPAN(
            "restore/protocol/TargetArchive.java", "own.ledger().beginDirty(operation, after, scope.replaced())", "{}"),
    NO_SPAN_IN_THE_CLUSTER("restore/protocol/TargetArchive.java", "spans.begin(operation, now);", ""),
    NO_SEAL_ON_ACCEPTING("restore/protocol/Acceptance.java", "target.shutOutWorkers(now);", ""),
    NO_LAST_MOMENT_TO_CANCEL(
            "restore/protocol/Verdicts.java", "if (state.phase().changesLiveData()) {", "if (false) {"),
    NO_BLOCK_REPAIR("restore/protocol/WriteBlock.java", "if (wrong) {", "if (false) {"),
    NO_DURABLE_STEPS("restore/protocol/Leader.java", "target.awaitMajority();", "if (true) { return true; }"),
    NO_FIRST_RUN_CHECK("restore/protocol/Leadership.java", "requireFirstRun(control, operation);", ""),
    NO_LATE_BLOCK(
            "restore/protocol/Leader.java",
            "private void blockLate() {",
            "private void blockLate() { if (true) { return; }"),
    LATE_BLOCK_NOT_SENT(
            "restore/protocol/Leader.java",
            "if (!state().block().asked()) {",
            "if (!state().block().asked()) { leadership.advance(state -> state.with(new State.Block(false, true, target.now(), blockedAt()))); return; } else {"),
    NO_READABLE_TIMES("archive/ArchiveView.java", "!amidPartialRestores || !isPartial(span)", "true"),
    READABLE_WHOLE_RESTORES("restore/protocol/TargetArchive.java", "if (scope.whole()) {", "if (false) {"),
    POSTPONES_BESIDE_AN_OLDER_AGENT(
            "restore/protocol/PostponedBlock.java", "LiveAgents.of(control).allSupport(FEATURE)", "true"),
    NO_EMPTYING("restore/files/GroupFiles.java", "steps.emptyStaging(plan);", ""),
    NO_WAIT_FOR_THE_ARMS("restore/files/FilesTasks.java", """
            FilesProgress::isPastRestarts);
                        dispatcher.await(FILL, FilesProgress.class, FilesProgress::isReady);""", "each -> each.isReady() || each.searchedTo() != null);"),
    CONFIG_SHARD_NOT_LAST("restore/files/FilesTasks.java", "isConfigShard() ? GroupState.QUEUED : ", ""),
    RANGES_BEFORE_THE_FILES("restore/files/FilesTasks.java", "means.createStaging(dispatcher);", """
            means.createStaging(dispatcher);
            if (!isConfigShard()) { means.requireRangesAsPlanned(); return awaitReady(dispatcher); }"""),
    NO_SEARCH_BESIDE_A_SLOW_SHARD("restore/files/FilesTasks.java", "watchWhilePreparing(progress, fill);", ""),
    NO_SEARCH_BY_THE_LEADER("restore/files/FilesTasks.java", "each(watches(dispatcher), StagingSearch::search);", ""),
    TIME_AFTER_THE_SEARCH(
            "restore/files/FilesTasks.java",
            "progress.searched(watch.searchedTo())",
            "progress.searched(watch.awaitMajority())"),
    NO_WITHDRAWAL("restore/files/FilesTasks.java", "means.withdrawMembersWithoutFiles(progress.group())", "{}"),
    INTACT_AFTER_THE_SEARCH("restore/files/StagingSearch.java", "return intactAt;", "return awaitMajority();"),
    NO_ARM("restore/files/GroupFileSwap.java", "switch (group.arm(plan)) {", "switch (StagedGroup.Arming.ARMED) {"),
    NO_ARM_NOTICE("restore/files/GroupFileSwap.java", "rows.raise(new ArmNotice(operation, plan.tripwireAt()));", ""),
    NOTICE_AFTER_THE_ARM(
            "restore/files/GroupFileSwap.java",
            "rows.raise(new ArmNotice(operation, plan.tripwireAt()));",
            "if (group.arm(plan) == StagedGroup.Arming.ARMED) { rows.raise(new ArmNotice(operation, plan.tripwireAt())); }"),
    NO_MATCH_FOR_THE_ARM("restore/files/GroupFileSwap.java", "switch (group.arm(plan)) {", """
            StagedGroup.Arming arming = group.arm(plan);
            switch (arming == StagedGroup.Arming.NOTHING_TO_ARM ? StagedGroup.Arming.ARMED : arming) {"""),
    NO_VERIFIED_MAJORITY(
            "restore/files/GroupFileSwap.java", "restarts.round()) >= membership.majority()", "restarts.round()) >= 1"),
    NO_WAIT_FOR_THE_SLOW(
            "restore/files/GroupFileSwap.java",
            "!member.hasStalled();",
            "!member.hasStalled() && !member.is(Stage.BUILDING);"),
    NO_DIGEST(
            new ChangedSource(
                    "restore/files/member/MemberRestore.java", ".equals(own.get().digest())", ".length() > 0"),
            new ChangedSource(
                    "restore/files/member/FileSwapChecks.java", "!files.digest().equals(plan.digest())", "false")),
    NO_COUNTS("restore/files/member/FileSwapChecks.java", "collectionStats.documents() != built.documents()", "false"),
    NO_OFFLINE_TEST(
            "restore/files/member/MemberRestart.java",
            "new FileSwapChecks(plan, built).whyNotSwap(folder)",
            "Optional.<String>empty()"),
    NO_SWAP_FINISHED_FIRST(
            new ChangedSource(
                    "restore/files/member/MemberLoop.java",
                    "restart.advance();",
                    "if (disk.isBarred()) { handleEndedRestores(Optional.empty()); } restart.advance();"),
            new ChangedSource("restore/files/member/MissedRestores.java", "if (disk.isBarred()) {", "if (false) {")),
    NO_SYNC_AFTER_A_BROKEN_SWAP("restore/files/member/MemberLoop.java", "missed.recoverFromBrokenSwap();", ""),
    NO_START_AFTER_AN_EARLIER_AGENT(
            "restore/files/member/MemberRestart.java",
            "if (stopped.isEmpty()) {",
            "if (stopped.isEmpty() || !isUnderWay()) { disk.forgetStop();"),
    NO_SETTING_ASIDE("restore/files/member/FreshSync.java", "folder.setAside();", ""),
    NO_MAJORITY_BEFORE_SETTING_ASIDE("restore/files/member/FreshSync.java", "!server.commitWrite()", "false"),
    NO_OLD_FILES_UNTIL_SYNCED(
            "restore/files/member/FreshSync.java", "folder.setAside();", "folder.setAside(); disk.discardAside();"),
    NO_CHECK_AFTER_THE_SWAP("restore/files/member/SwappedFiles.java", "check.damage()", "Optional.<String>empty()"),
    NO_MAJORITY_BEFORE_CUTTING_THE_OPLOG("restore/files/member/MemberRestart.java", "!server.commitWrite()", "false"),
    NO_SECOND_CHANCE_OF_A_CHECKPOINT(
            "restore/files/member/MissedRestores.java", "folder.cutOplog(operation, late.tripwireAt());", ""),
    NO_BRAKE("restore/files/GroupFileSwap.java", "group.brake(plan);", ""),
    NO_CHECKPOINT_AT_THE_TRIPWIRE(
            "restore/files/member/TripwireCheckpoint.java", "taking = disk.takeCheckpoint();", "confirmed = true;"),
    NO_ROWS_FOR_LATE_MEMBERS("restore/protocol/FilesRowIds.java", "\"/\", kept)", "\"/\", List.of())"),
    NO_BALLAST_AS_A_SIGN("restore/files/member/MissedRestores.java", "|| folder.hasBallast(notice.operation())", ""),
    NO_OLD_CHECKPOINT_AS_A_SIGN(
            "restore/files/member/MissedRestores.java", "notice.tripwireAt().isAfter(checkpoint) ||", ""),
    NO_OWN_BUILD("restore/files/member/MemberRestore.java", "kept || prepareFiles(wanted)", "true");

    @SuppressWarnings("ImmutableEnumChecker") // Nothing changes it.
    private final List<ChangedSource> changes;

    Mutant(String file, String safeguard, String replacement) {
        this(new ChangedSource(file, safeguard, replacement));
    }

    /** For a safeguard that stands in two places. */
    Mutant(ChangedSource... changes) {
        this.changes = List.of(changes);
    }

    Class<? extends LongConsumer> seeds() {
        if (this == NO_LOOK_AFTER_SEALING) {
            return Simulation.SlowSeals.class;
        }
        if (this == NO_SECOND_LOOK) {
            return HistorySimulation.PutBackBeforeASweep.class;
        }
        if (this == NO_LOCK_FOR_THE_CUT) {
            return Simulation.Abandoning.class;
        }
        if (this == NO_VERIFIED_MAJORITY) {
            return FilesSimulation.TwoBuildsStandStill.class;
        }
        if (this == TIME_AFTER_THE_SEARCH || this == INTACT_AFTER_THE_SEARCH || this == NO_SEARCH_BY_THE_LEADER) {
            return ShardedFilesSimulation.WritesAtTheHandOver.class;
        }
        if (this == NOTICE_AFTER_THE_ARM) {
            return FilesSimulation.EndsAtTheArm.class;
        }
        if (this == NO_MATCH_FOR_THE_ARM) {
            return FilesSimulation.MissesTheTripwire.class;
        }
        if (this == NO_ANSWER_TO_A_DOUBT) {
            return Simulation.CutOffBesideALag.class;
        }
        if (this == NO_LATE_BLOCK || this == LATE_BLOCK_NOT_SENT || this == NO_READABLE_TIMES) {
            return RestoreSimulation.AmongClients.class;
        }
        String file = changes.getFirst().file();
        if (file.endsWith("/PostponedBlock.java")) {
            return RestoreSimulation.AmongFitfulClients.class;
        }
        if (file.startsWith("standby/")) {
            return StandbySimulation.Seeds.class;
        }
        if (file.endsWith("/FilesTasks.java")) {
            return ShardedFilesSimulation.Seeds.class;
        }
        if (file.startsWith("restore/files/") || this == NO_ROWS_FOR_LATE_MEMBERS) {
            return FilesSimulation.Seeds.class;
        }
        if (file.equals("owner/StoreMove.java")) {
            return MoveSimulation.Seeds.class;
        }
        if (file.startsWith("owner/") || this == NO_LOOK_BACK || this == NO_STORE_CLOCK) {
            return HistorySimulation.Seeds.class;
        }
        return file.startsWith("restore/") ? RestoreSimulation.Seeds.class : Simulation.Seeds.class;
    }

    /** Compiles the changed file into {@code folder}, and loads the whole class path afresh behind it. */
    URLClassLoader load(Path folder) throws IOException {
        return load(changes, folder);
    }

    static URLClassLoader load(List<ChangedSource> changes, Path folder) throws IOException {
        for (ChangedSource change : changes) {
            change.compileInto(folder);
        }

        List<URL> urls = new ArrayList<>(List.of(folder.toUri().toURL()));
        for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
            urls.add(Path.of(entry).toUri().toURL());
        }
        return new ProductFirst(urls.toArray(URL[]::new));
    }

    /** Libraries stay shared, as a native one can be loaded only once. */
    private static final class ProductFirst extends URLClassLoader {
        ProductFirst(URL[] urls) {
            super(urls, Mutant.class.getClassLoader());
        }

        @Override
        protected synchronized Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
            if (!name.startsWith("cutline.")) {
                return super.loadClass(name, resolve);
            }
            Class<?> loaded = findLoadedClass(name);
            return loaded != null ? loaded : findClass(name);
        }
    }
}
