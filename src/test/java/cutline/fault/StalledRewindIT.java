package cutline.fault;

class StalledRewindIT extends StalledRestore {
    StalledRewindIT() {
        super(RestoreDrill.REWIND, "commitTransaction");
    }
}
