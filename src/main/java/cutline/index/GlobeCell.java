package cutline.index;

import java.util.OptionalLong;

/** The smallest cell of the S2 grid that holds a point. The grid lies on the six faces of a cube, each numbered along a Hilbert curve. */
final class GlobeCell {
    private static final int LEVELS = 30;
    /** As a share of a cell's width. The server's sine may differ from ours in its last bit, which moves a point by under a hundredth of this. */
    private static final double MARGIN = 1e-4;
    /** By the curve's orientation, and then by quarter: that quarter's place on the curve. */
    private static final int[][] PLACES = {{0, 1, 3, 2}, {0, 3, 1, 2}, {2, 3, 1, 0}, {2, 1, 3, 0}};
    /** By place: how the orientation changes inside that quarter. */
    private static final int[] TURNS = {1, 0, 0, 3};

    private GlobeCell() {}

    /** Empty if the point is too near a cell's edge to be sure. */
    static OptionalLong at(double longitude, double latitude) {
        double east = Math.toRadians(longitude);
        double north = Math.toRadians(latitude);
        double x = Math.cos(east) * Math.cos(north);
        double y = Math.sin(east) * Math.cos(north);
        double z = Math.sin(north);
        if (Math.abs(z) >= Math.max(Math.abs(x), Math.abs(y))) {
            return z > 0 ? on(2, -x / z, -y / z) : on(5, -y / z, -x / z);
        }
        if (Math.abs(x) > Math.abs(y)) {
            return x > 0 ? on(0, y / x, z / x) : on(3, z / x, y / x);
        }
        return y > 0 ? on(1, -x / y, z / y) : on(4, z / y, -x / y);
    }

    private static OptionalLong on(int face, double u, double v) {
        double column = inCells(u);
        double row = inCells(v);
        if (Math.abs(column - Math.rint(column)) < MARGIN || Math.abs(row - Math.rint(row)) < MARGIN) {
            return OptionalLong.empty();
        }
        long id = face;
        int orientation = face & 1;
        for (int level = LEVELS - 1; level >= 0; level--) {
            int place = PLACES[orientation][((((int) column >> level) & 1) << 1) | (((int) row >> level) & 1)];
            id = (id << 2) | place;
            orientation ^= TURNS[place];
        }
        return OptionalLong.of((id << 1) | 1);
    }

    /** The grid is stretched so that its cells have about equal areas on the globe. */
    private static double inCells(double onFace) {
        double half = Math.sqrt(1 + 3 * Math.abs(onFace)) / 2;
        return (1 << LEVELS) * (onFace >= 0 ? half : 1 - half);
    }
}
