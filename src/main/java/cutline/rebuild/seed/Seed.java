package cutline.rebuild.seed;

import cutline.archive.Group;
import cutline.local.StepProgress;

/** One way to make a member's data folder. */
interface Seed {
    Group group();

    /** {@code onBuilt} is told once the collections' files are there. After an exception it can be run again. */
    void build(SeedFolder folder, Runnable onBuilt, StepProgress progress);
}
