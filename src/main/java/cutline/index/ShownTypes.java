package cutline.index;

/** The types of value that witnesses have had in each part of an index. */
final class ShownTypes {
    /** Witnesses travel through the control tables. */
    private static final int LARGEST_WITNESS = 16 * 1024;

    private final int[] shown;
    private boolean isSmall;

    ShownTypes(int parts) {
        shown = new int[parts];
    }

    void startDocument(int length) {
        isSmall = length <= LARGEST_WITNESS;
    }

    /** Returns whether that makes the document a witness. */
    boolean show(int part, byte type) {
        int bit = 1 << type; // MinKey and MaxKey share the highest.
        if ((shown[part] & bit) != 0 || !isSmall) {
            return false;
        }
        shown[part] |= bit;
        return true;
    }
}
