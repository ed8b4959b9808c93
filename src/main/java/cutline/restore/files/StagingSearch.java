package cutline.restore.files;

import cutline.base.ClusterTime;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Searches one group's oplog for what others have done to staging. Each search goes on from the last, and throws {@link
 * cutline.base.Failure} if it finds something, or if the oplog has lost a stretch.
 */
public interface StagingSearch {
    Duration SEARCH_EVERY = Duration.ofSeconds(1);

    ClusterTime searchedTo();

    /** The present, once a majority holds it. */
    ClusterTime awaitMajority();

    /** For changes to documents and to definitions. */
    void search();

    /** Keeps up with the oplog by {@link #search}, as {@code work} may wrap it. */
    void searchDuring(Runnable work, Consumer<ClusterTime> onSearched);

    /** While the server builds indexes. Compare the definitions afterwards. */
    void searchDocuments();

    /** Keeps up by {@link #searchDocuments}. */
    void searchDocumentsDuring(Runnable work, Consumer<ClusterTime> onSearched);

    void requireDefinitions();

    /** Runs {@code work}, which may change definitions. Returns a time after it, up to which staging is as it should be. */
    default ClusterTime intactAfter(Runnable work, Consumer<ClusterTime> onSearched) {
        searchDocumentsDuring(work, onSearched);
        ClusterTime intactAt = awaitMajority();
        searchDocuments();
        requireDefinitions();
        return intactAt;
    }
}
