package cutline.index;

import cutline.index.FacePoint.Vector;
import java.util.OptionalLong;

/**
 * A cell of the S2 grid. The grid lies on the six faces of a cube. Each level halves the cells both ways, and numbers
 * them along a Hilbert curve.
 *
 * @param column with {@code row}, counted in cells of its own level
 * @param number its face, and then its place in each of its ancestors
 */
record GlobeCell(int level, int column, int row, long number, int orientation) {
    static final int LEVELS = 30;
    static final int CHILDREN = 4;

    /** As a share of the smallest cell's width. The server's sine may differ from ours in its last bit, which moves a point by under a hundredth of this. */
    private static final double MARGIN = 1e-4;
    /** By the curve's orientation, and then by quarter: that quarter's place on the curve. */
    private static final int[][] PLACES = {{0, 1, 3, 2}, {0, 3, 1, 2}, {2, 3, 1, 0}, {2, 1, 3, 0}};
    /** The other way round. */
    private static final int[][] QUARTERS = {{0, 1, 3, 2}, {0, 2, 3, 1}, {3, 2, 0, 1}, {3, 1, 0, 2}};
    /** By place: how the orientation changes inside that quarter. */
    private static final int[] TURNS = {1, 0, 0, 3};

    static GlobeCell of(int face, int level, int column, int row) {
        long number = face;
        int orientation = face & 1;
        for (int bit = level - 1; bit >= 0; bit--) {
            int place = PLACES[orientation][(((column >> bit) & 1) << 1) | ((row >> bit) & 1)];
            number = (number << 2) | place;
            orientation ^= TURNS[place];
        }
        return new GlobeCell(level, column, row, number, orientation);
    }

    /** The id of the smallest cell that holds a point. Empty if the point is too near its edge to be sure. */
    static OptionalLong at(double longitude, double latitude) {
        FacePoint point = FacePoint.of(Vector.at(Math.toRadians(longitude), Math.toRadians(latitude)));
        double column = inCells(point.u(), LEVELS);
        double row = inCells(point.v(), LEVELS);
        return isNearWhole(column, MARGIN) || isNearWhole(row, MARGIN)
                ? OptionalLong.empty()
                : OptionalLong.of(
                        of(point.face(), LEVELS, (int) column, (int) row).id());
    }

    /** The grid is stretched so that its cells have about equal areas on the globe. */
    static double inCells(double onFace, int level) {
        double half = Math.sqrt(1 + 3 * Math.abs(onFace)) / 2;
        return (1 << level) * (onFace >= 0 ? half : 1 - half);
    }

    static boolean isNearWhole(double value, double margin) {
        return Math.abs(value - Math.rint(value)) < margin;
    }

    long id() {
        return ((number << 1) | 1) << (2 * (LEVELS - level));
    }

    GlobeCell child(int place) {
        int quarter = QUARTERS[orientation][place];
        return new GlobeCell(
                level + 1,
                2 * column + (quarter >> 1),
                2 * row + (quarter & 1),
                (number << 2) | place,
                orientation ^ TURNS[place]);
    }

    /** Where the edge before that column or row of its level lies on the face. */
    double edge(int cells) {
        double share = (double) cells / (1 << level);
        return share >= 0.5 ? (4 * share * share - 1) / 3 : (1 - 4 * (1 - share) * (1 - share)) / 3;
    }
}
