package cutline.undo;

import com.google.common.base.Suppliers;
import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.DirtySpan;
import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.control.Control;
import cutline.diff.ClusterLog;
import cutline.mongo.Cluster;
import cutline.mongo.Server;
import cutline.past.Name;
import cutline.restore.protocol.UndoPoint;
import cutline.run.RunReader;
import java.util.List;
import java.util.function.Supplier;

/**
 * What the surveys of an undo's collections share, so that it is read once. Threads may share it.
 *
 * @param log from the request's start to the horizon
 * @param undos all but this one: what it has written is in its receipts, and is not looked at again
 * @param router judges the filters that only a server can
 */
record SurveyBasis(
        ArchiveView view,
        RunReader reader,
        Supplier<ClusterLog> log,
        ClusterTime horizon,
        List<UndoState> undos,
        List<DirtySpan> restores,
        List<UndoPoint> partialRestores,
        Supplier<Server> router) {
    static final int COLLECTIONS_AT_ONCE = 4;

    static SurveyBasis of(UndoRequest request, ArchiveView view, ClusterTime horizon, Cluster cluster) {
        Control control = cluster.control();
        List<UndoState> others = Undos.opened(cluster).stream()
                .filter(undo ->
                        !(undo.request().equals(request) && control.operations().isRunning(undo.id())))
                .toList();
        RunReader reader = new RunReader(view.store());
        return new SurveyBasis(
                view,
                reader,
                Suppliers.memoize(() ->
                        ClusterLog.of(view.about(request.namespaces()), reader, new Span(request.since(), horizon))),
                horizon,
                others,
                new Archive(view.store()).contents().dirty(),
                UndoPoint.all(control),
                Suppliers.memoize(() -> cluster.router(request.routers())));
    }

    /** Without those that are known to have left it to its clients. An undo point has the scope that a span may lack. */
    List<DirtySpan> restoresOf(Name collection) {
        return restores.stream()
                .filter(span -> span.mayHaveWritten(collection.db(), collection.collection()))
                .filter(span -> partialRestores.stream()
                        .noneMatch(point -> span.operation().equals(point.operation())
                                && !point.scope().covers(collection)))
                .toList();
    }
}
