package cutline.index;

import cutline.index.FacePoint.Vector;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The longitudes and latitudes that a shape spans, in radians. The server begins its {@link Covering} from a circle around those. */
final class ShapeBounds {
    /** Divided by 2 to the power of a level, the least width of its cells, as an angle. */
    private static final double LEAST_WIDTH = 2 * Math.sqrt(2) / 3;
    /** Nearer the equator, the server works out an edge's highest latitude too roughly. */
    private static final double LEAST_SURE_LATITUDE = 1e-4;
    /** Of a level, or of half a cell. */
    private static final double MARGIN = 1e-5;

    private double west = Double.POSITIVE_INFINITY;
    private double east = Double.NEGATIVE_INFINITY;
    private double south = Double.POSITIVE_INFINITY;
    private double north = Double.NEGATIVE_INFINITY;
    private boolean isSure = true;

    void addPoint(double longitude, double latitude) {
        west = Math.min(west, longitude);
        east = Math.max(east, longitude);
        addLatitude(latitude);
    }

    /** An edge may pass nearer a pole than both its ends. */
    void addEdge(Vector from, Vector to) {
        Vector normal = to.plus(from).cross(to.minus(from));
        double climbAtStart = normal.x() * from.y() - normal.y() * from.x();
        double climbAtEnd = normal.x() * to.y() - normal.y() * to.x();
        if (climbAtStart * climbAtEnd < 0) {
            double farthest = Math.acos(Math.abs(normal.z() / normal.length()));
            addLatitude(climbAtStart > 0 ? farthest : -farthest);
        }
    }

    /**
     * The cells of that face around the corner nearest the circle's centre, at the finest level where those must cover it.
     *
     * @return null if that is in doubt, or the shape is too large or too near a pole
     */
    @Nullable
    List<GlobeCell> firstCells(int face, int finestLevel) {
        Vector centre = Vector.at((west + east) / 2, (south + north) / 2);
        double chord = Math.max(
                Vector.at(west, south).minus(centre).length(),
                Vector.at(west, north).minus(centre).length());
        double radius = 2 * Math.asin(chord / 2);
        double aroundPole = Math.PI / 2 - Math.max(south, -north);
        double levels = Math.min(Math.log(LEAST_WIDTH / (2 * radius)) / Math.log(2), finestLevel + 0.5);
        FacePoint point = FacePoint.of(centre);
        if (!isSure
                || east - west > Math.PI / 2
                || radius > aroundPole * (1 - MARGIN)
                || levels < 1
                || GlobeCell.isNearWhole(levels, MARGIN)
                || point.face() != face) {
            return null;
        }
        return around(point, (int) levels);
    }

    private static @Nullable List<GlobeCell> around(FacePoint point, int level) {
        double halfColumn = GlobeCell.inCells(point.u(), level + 1);
        double halfRow = GlobeCell.inCells(point.v(), level + 1);
        if (GlobeCell.isNearWhole(halfColumn, MARGIN) || GlobeCell.isNearWhole(halfRow, MARGIN)) {
            return null;
        }
        List<GlobeCell> cells = new ArrayList<>();
        for (int row : ownAndNeighbour((int) halfRow)) {
            for (int column : ownAndNeighbour((int) halfColumn)) {
                if ((column | row) >>> level == 0) {
                    cells.add(GlobeCell.of(point.face(), level, column, row));
                }
            }
        }
        return cells;
    }

    private static int[] ownAndNeighbour(int halfCells) {
        return new int[] {halfCells / 2, halfCells / 2 + (halfCells % 2 == 0 ? -1 : 1)};
    }

    private void addLatitude(double latitude) {
        isSure &= Math.abs(latitude) > LEAST_SURE_LATITUDE;
        south = Math.min(south, latitude);
        north = Math.max(north, latitude);
    }
}
