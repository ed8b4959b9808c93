package cutline.fault;

class StalledLoadIT extends StalledRestore {
    StalledLoadIT() {
        super(RestoreDrill.LOAD, "insert");
    }
}
