package cutline.structure;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaCodeUnit;
import com.tngtech.archunit.core.domain.JavaPackage;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import cutline.base.Lossless;
import cutline.past.Reading;
import cutline.past.StoredGroups;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The folders depend one way, in the order that docs/architecture.md lists them. */
class LayersTest {
    private static final List<String> LOWEST_FIRST = List.of(
            "work",
            "base",
            "bson",
            "filter",
            "index",
            "wiredtiger",
            "store",
            "run",
            "fold",
            "oplog",
            "chain",
            "archive",
            "past",
            "diff",
            "filebuild",
            "hardware",
            "control",
            "explain",
            "mongo",
            "job",
            "owner",
            "log",
            "image",
            "selfcheck",
            "backup",
            "retention",
            "compaction",
            "copy",
            "inspect",
            "search",
            "restore",
            "undo",
            "standby",
            "local",
            "drill",
            "open",
            "rebuild",
            "agent",
            "monitor",
            "cli",
            "lab",
            "tools");

    private static final List<String> INSIDE_RESTORE = List.of(
            "plan",
            "protocol",
            "fence",
            "schema",
            "audit",
            "ttl",
            "deferred",
            "route",
            "preflight",
            "staging",
            "load",
            "documents",
            "rewind",
            "files",
            "preview",
            "verify");

    /** They put the commands together, the lab's included. */
    private static final String ENTRY_POINTS = "cutline\\.cli\\.(Main|Rehearsal)";

    private static final JavaClasses PRODUCT = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("cutline");

    @Test
    void everyFolderHasAPlace() {
        assertThat(PRODUCT.getPackage("cutline").getSubpackages())
                .map(JavaPackage::getRelativeName)
                .containsExactlyInAnyOrderElementsOf(LOWEST_FIRST);
    }

    @Test
    void noFolderUsesOneAboveIt() {
        requireOneWay(LOWEST_FIRST, ENTRY_POINTS);
    }

    @Test
    void norDoesOneInsideRestore() {
        assertThat(PRODUCT.getPackage("cutline.restore").getSubpackages())
                .map(JavaPackage::getRelativeName)
                .containsExactlyInAnyOrderElementsOf(INSIDE_RESTORE);
        List<String> folders =
                INSIDE_RESTORE.stream().map(folder -> "restore." + folder).toList();
        requireOneWay(folders, "");
        noClasses()
                .that()
                .resideInAnyPackage(packages(folders))
                .should()
                .dependOnClassesThat()
                .resideInAPackage("cutline.restore")
                .check(PRODUCT);
    }

    private static void requireOneWay(List<String> lowestFirst, String exempt) {
        for (int i = 0; i < lowestFirst.size() - 1; i++) {
            noClasses()
                    .that()
                    .resideInAnyPackage(packages(lowestFirst.subList(i, i + 1)))
                    .and()
                    .haveNameNotMatching(exempt)
                    .should()
                    .dependOnClassesThat()
                    .resideInAnyPackage(packages(lowestFirst.subList(i + 1, lowestFirst.size())))
                    .check(PRODUCT);
        }
    }

    @Test
    void noFileNameIsUsedTwice() {
        assertThat(PRODUCT.stream().filter(JavaClass::isTopLevelClass).map(JavaClass::getSimpleName))
                .filteredOn(name -> !name.equals("package-info"))
                .doesNotHaveDuplicates();
    }

    @Test
    void theFoldAndTheProtocolKnowNeitherTheDriverNorTheRealClock() {
        noClasses()
                .that()
                .resideInAnyPackage(
                        packages(LOWEST_FIRST.subList(LOWEST_FIRST.indexOf("run"), LOWEST_FIRST.indexOf("mongo"))))
                .should()
                .dependOnClassesThat()
                .resideInAPackage("com.mongodb..")
                .orShould()
                .callMethod(Instant.class, "now")
                .check(PRODUCT);
    }

    /** See {@link cutline.base.Exits}. */
    @Test
    void nothingWaitsForAProcessByItsId() {
        noClasses().should().callMethod(Process.class, "onExit").check(PRODUCT);
    }

    /** The driver cannot encode all that {@link Lossless} decodes. */
    @Test
    void everyCommandGoesToTheDriverWithoutLoss() {
        List<JavaCodeUnit> senders = PRODUCT.stream()
                .filter(type -> !type.getPackageName().matches("cutline\\.(lab|tools).*"))
                .flatMap(type -> type.getCodeUnits().stream())
                .filter(code -> calls(code, "runCommand"))
                .toList();

        assertThat(senders).isNotEmpty().allMatch(code -> calls(code, "forDriver"));
    }

    /** These print definitions and settings. A document's value in an agent's message would outlive {@code forget}. */
    @Test
    void onlyKnownClassesOfAnAgentPrintBson() {
        assertThat(PRODUCT.stream()
                        .filter(type -> !type.getPackageName().matches("cutline\\.(cli|inspect|monitor|lab|tools).*"))
                        .filter(type -> type.getCodeUnits().stream().anyMatch(code -> calls(code, "toJson")))
                        .map(JavaClass::getSimpleName))
                .isSubsetOf(
                        "CatalogEdit",
                        "KeyFile",
                        "Omissions",
                        "Operations",
                        "Privileges",
                        "RewindPlanner",
                        "StateFolder");
    }

    /** Each of these counts what it leaves out, or shows no document. Any other reader must leave them to {@link Reading}. */
    @Test
    void onlyKnownClassesMeetErasedDocuments() {
        assertThat(callersOf(
                        "ClusterAt.withErased(",
                        "ClusterAt.asOnServers(",
                        "ClusterLog.of(",
                        "CollectionHistory.trustedLog("))
                .isNotEmpty()
                .isSubsetOf(
                        "ChangeSearch",
                        "DamageSurvey",
                        "DocumentDiff",
                        "DocumentSearch",
                        "ErasureSubject",
                        "Export",
                        "GetCommand",
                        "History",
                        "HorizonCache",
                        "LargeWitness",
                        "MatchedCollections",
                        "NameHolders",
                        "RestoreScope",
                        "StoredNames",
                        "SurveyBasis",
                        "TwinFinder",
                        "UndoFinisher",
                        "VerifyCommand");
    }

    /** Each of these looks after the store, or follows work under way. None offers what it reads as the past. */
    @Test
    void onlyKnownClassesReadTimesThatCannotBeRestored() {
        assertThat(callersOf(
                        "ArchiveView.ignoringWithdrawals(", "ArchiveView.asLogged(", "Archive.viewWithDirtySpans("))
                .isNotEmpty()
                .isSubsetOf(
                        "Deletion",
                        "DocumentSearch",
                        "DoneBackups",
                        "ForgetCommand",
                        "HistoryCommand",
                        "Keeping",
                        "Listener",
                        "NameHolders",
                        "Orphans",
                        "Rewindable",
                        "TargetArchive",
                        "TypedName",
                        "UndoContext",
                        "UndoFinisher",
                        "VerifyByAgents",
                        "VerifyCommand",
                        "WithdrawCommand");
    }

    /** A rebuild gives a member just what its group's log holds, and shows none of it. */
    @Test
    void onlyARebuildReadsGroupsByThemselves() {
        assertThat(PRODUCT.get(StoredGroups.class).getDirectDependenciesToSelf())
                .map(dependency -> dependency.getOriginClass().getPackageName())
                .isNotEmpty()
                .allMatch(name -> name.startsWith("cutline.rebuild"));
    }

    /** A group's own state has orphans and erased documents, and lacks a collection that a drop under way has taken there. */
    @Test
    void onlyKnownClassesReadOneGroupsOwnState() {
        assertThat(callersOf("ClusterAt.group(java.lang.String", "GroupAt.<init>("))
                .isNotEmpty()
                .isSubsetOf(
                        "AmbiguitySearch",
                        "BasesAfterRestores",
                        "CatalogCheck",
                        "DdlInDoubt",
                        "ErasuresOverGap",
                        "FillSourceCheck",
                        "Images",
                        "IndexChanges",
                        "LiveComparison",
                        "Moment",
                        "MongoSource",
                        "NameHolders",
                        "RegularCollections",
                        "RenameRecorder",
                        "Renames",
                        "RestoreJob",
                        "Salvage",
                        "SourceLines",
                        "SourceSpan",
                        "TableFromLaterBase",
                        "UnloggedChanges",
                        "UnmarkedCollections");
    }

    @Test
    void everyQueryOfALiveOplogGoesThroughOneClass() throws IOException {
        List<String> naming = new ArrayList<>();
        for (Path file : MoreFiles.fileTraverser().breadthFirst(Path.of("src/main/java/cutline"))) {
            if (Files.isRegularFile(file)
                    && !file.toString().matches(".*/cutline/(lab|tools)/.*")
                    && Files.readString(file).contains("oplog.rs")) {
                naming.add(MoreFiles.getNameWithoutExtension(file));
            }
        }

        assertThat(naming).containsExactly("MemberOplog");
    }

    /** An oplog may have lost its start. Each of these proves by itself that it has not, only samples, or acts only on what it finds. */
    @Test
    void onlyKnownClassesDoWithoutHearingThatAnOplogCannotTell() {
        assertThat(callersOf("MemberOplog.remaining(", "MemberOplog.tail(", "OplogSince.stillOnPrimary("))
                .isNotEmpty()
                .isSubsetOf(
                        "BlockRequests",
                        "ClientShare",
                        "DeferredBuilds",
                        "DefinitionChange",
                        "LiveShard",
                        "LoggedNames",
                        "MemberOplog",
                        "Oplog",
                        "OplogSince",
                        "OplogWrites",
                        "PrimaryMoves",
                        "RecentWrites",
                        "RunningCopies",
                        "ServerDestinations",
                        "TripwireProbe",
                        "ShardOplog",
                        "WorkingHistory");
    }

    @Test
    void theJudgeSharesNoCodeWithTheProduct() {
        noClasses()
                .that()
                .resideInAPackage("cutline.lab.judge..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(packages(LOWEST_FIRST.subList(0, LOWEST_FIRST.indexOf("lab"))))
                .check(PRODUCT);
    }

    /** The files, outside the folders that make up the past, that use a member whose signature starts so. */
    private static Stream<String> callersOf(String... members) {
        return PRODUCT.stream()
                .filter(type -> !type.getPackageName().matches("cutline\\.(past|diff|archive|lab|tools).*"))
                .filter(type -> type.getAccessesFromSelf().stream()
                        .anyMatch(access -> Stream.of(members)
                                .anyMatch(member ->
                                        access.getTarget().getFullName().contains("." + member))))
                .map(type -> type.getName().replaceAll(".*\\.|\\$.*", ""))
                .distinct();
    }

    private static boolean calls(JavaCodeUnit code, String method) {
        return code.getMethodCallsFromSelf().stream()
                .anyMatch(call -> call.getName().equals(method));
    }

    private static String[] packages(List<String> folders) {
        return folders.stream().map(folder -> "cutline." + folder + "..").toArray(String[]::new);
    }
}
