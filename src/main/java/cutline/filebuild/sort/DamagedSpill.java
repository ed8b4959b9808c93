package cutline.filebuild.sort;

/** What came back from a sort is not what went in. Whatever was built with it must be built again. */
public final class DamagedSpill extends RuntimeException {
    DamagedSpill(String problem) {
        super(problem);
    }
}
