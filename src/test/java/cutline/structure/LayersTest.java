package cutline.structure;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaCodeUnit;
import com.tngtech.archunit.core.domain.JavaPackage;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import cutline.base.Lossless;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The folders depend one way, in the order that docs/architecture.md lists them. */
class LayersTest {
    private static final List<String> LOWEST_FIRST = List.of(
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
            "control",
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
            "agent",
            "monitor",
            "cli",
            "lab",
            "tools");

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
        for (int i = 0; i < LOWEST_FIRST.size() - 1; i++) {
            noClasses()
                    .that()
                    .resideInAnyPackage(packages(LOWEST_FIRST.subList(i, i + 1)))
                    .and()
                    .haveNameNotMatching(ENTRY_POINTS)
                    .should()
                    .dependOnClassesThat()
                    .resideInAnyPackage(packages(LOWEST_FIRST.subList(i + 1, LOWEST_FIRST.size())))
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

    private static boolean calls(JavaCodeUnit code, String method) {
        return code.getMethodCallsFromSelf().stream()
                .anyMatch(call -> call.getName().equals(method));
    }

    private static String[] packages(List<String> folders) {
        return folders.stream().map(folder -> "cutline." + folder + "..").toArray(String[]::new);
    }
}
