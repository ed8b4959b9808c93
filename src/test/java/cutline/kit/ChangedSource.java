package cutline.kit;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.lab.sandbox.Checkout;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/** One file of the product with a fault put in, to show that something catches it. {@code file} is like {@code fold/Fold.java}. */
public record ChangedSource(String file, String original, String replacement) {
    public void compileInto(Path folder) throws IOException {
        Path path = Checkout.root().resolve("src/main/java/cutline").resolve(file);
        String source = Files.readString(path);
        assertThat(source).as("the text to replace in %s", file).containsOnlyOnce(original);
        Path changed = Files.writeString(folder.resolve(path.getFileName()), source.replace(original, replacement));
        String classPath = System.getProperty("java.class.path");
        int status = ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, "-proc:none", "-cp", classPath, "-d", folder.toString(), changed.toString());
        assertThat(status).as("compiling %s", file).isZero();
    }

    /** Lays the whole program out in {@code folder} as a package has it, and returns its launcher. */
    public Path buildInto(Path folder) throws IOException {
        return buildInto(folder, this);
    }

    /** The same, with changes to several files. */
    public static Path buildInto(Path folder, ChangedSource... changes) throws IOException {
        Path classes = Files.createDirectory(folder.resolve("classes"));
        for (ChangedSource change : changes) {
            change.compileInto(classes);
        }
        Path app = Files.createDirectory(folder.resolve("app"));
        Path jar = Files.copy(Checkout.root().resolve("target/cutline.jar"), app.resolve("cutline.jar"));
        try (FileSystem inJar = FileSystems.newFileSystem(jar);
                Stream<Path> files = Files.walk(classes)) {
            for (Path compiled :
                    files.filter(each -> each.toString().endsWith(".class")).toList()) {
                Files.copy(
                        compiled,
                        inJar.getPath(classes.relativize(compiled).toString()),
                        StandardCopyOption.REPLACE_EXISTING);
            }
        }
        Files.createSymbolicLink(app.resolve("lib"), Checkout.root().resolve("target/lib"));
        Files.createSymbolicLink(folder.resolve("runtime"), Path.of(System.getProperty("java.home")));
        return Files.copy(
                Checkout.root().resolve("bin/cutline"),
                Files.createDirectory(folder.resolve("bin")).resolve("cutline"),
                StandardCopyOption.COPY_ATTRIBUTES);
    }
}
