package cutline.fault;

class BatteredRewindIT extends BatteredRestore {
    BatteredRewindIT() {
        super(RestoreDrill.REWIND);
    }
}
