package cutline.filebuild;

import cutline.base.Budget;
import cutline.base.Failure;
import cutline.store.ObjectStore;
import java.nio.file.Path;

/** Builds what a request asks for, in this process. */
public record FileBuild(BuildRequest request, ObjectStore store, Path folder, Means means, BuildMeter meter) {
    public record Means(String compressor, Budget budget) {
        public static Means of(String compressor, Budget budget) {
            return new Means(compressor, budget);
        }
    }

    public BuiltFiles run() {
        return BuiltFiles.read(folder)
                .orElseThrow(() -> new Failure("this release cannot write a member's files; use --method load"));
    }
}
