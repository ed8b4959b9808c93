package cutline.fault;

class BatteredLoadIT extends BatteredRestore {
    BatteredLoadIT() {
        super(RestoreDrill.LOAD);
    }
}
