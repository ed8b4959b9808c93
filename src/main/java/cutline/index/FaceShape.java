package cutline.index;

import java.util.List;

/**
 * A line or a polygon that lies on one face of the cube, where its edges and those of cells are straight.
 *
 * @param chains each has the {@code u} and {@code v} of one point after another. A polygon's are its closed rings
 */
record FaceShape(List<double[]> chains, boolean isPolygon) {
    /** About a thousand times what rounding can move a point, here or on the server. */
    static final double MARGIN = 1e-12;

    /** Of several figures, a cell has the last that it has with any. */
    enum Overlap {
        NONE,
        PART,
        WHOLE,
        /** An edge passes so near that rounding decides. */
        IN_DOUBT
    }

    Overlap overlapOf(GlobeCell cell) {
        double left = cell.edge(cell.column());
        double right = cell.edge(cell.column() + 1);
        double bottom = cell.edge(cell.row());
        double top = cell.edge(cell.row() + 1);
        double u = (left + right) / 2;
        double v = (bottom + top) / 2;
        boolean isNear = false;
        for (double[] chain : chains) {
            for (int at = 2; at < chain.length; at += 2) {
                if (meets(chain, at, u, v, right - u + MARGIN, top - v + MARGIN)) {
                    if (meets(chain, at, u, v, right - u - MARGIN, top - v - MARGIN)) {
                        return Overlap.PART;
                    }
                    isNear = true;
                }
            }
        }
        if (isNear) {
            return Overlap.IN_DOUBT;
        }
        return isPolygon && holds(u, v) ? Overlap.WHOLE : Overlap.NONE;
    }

    /** Whether the edge that ends at {@code at} meets the box around a point. */
    private static boolean meets(double[] chain, int at, double u, double v, double halfWidth, double halfHeight) {
        double across = (chain[at] - chain[at - 2]) / 2;
        double up = (chain[at + 1] - chain[at - 1]) / 2;
        double offsetU = chain[at] - across - u;
        double offsetV = chain[at + 1] - up - v;
        return Math.abs(offsetU) <= halfWidth + Math.abs(across)
                && Math.abs(offsetV) <= halfHeight + Math.abs(up)
                && Math.abs(offsetU * up - offsetV * across)
                        <= halfWidth * Math.abs(up) + halfHeight * Math.abs(across);
    }

    /** The point is far from every edge. */
    private boolean holds(double u, double v) {
        boolean isInside = false;
        for (double[] ring : chains) {
            for (int at = 2; at < ring.length; at += 2) {
                if ((ring[at - 1] > v) != (ring[at + 1] > v)) {
                    double share = (v - ring[at - 1]) / (ring[at + 1] - ring[at - 1]);
                    isInside ^= u < ring[at - 2] + share * (ring[at] - ring[at - 2]);
                }
            }
        }
        return isInside;
    }
}
