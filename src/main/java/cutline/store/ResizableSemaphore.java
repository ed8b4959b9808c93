package cutline.store;

import java.util.concurrent.Semaphore;

/** A fair semaphore whose number of permits can change while some are held. */
final class ResizableSemaphore extends Semaphore {
    private int size;

    ResizableSemaphore(int size) {
        super(size, true);
        this.size = size;
    }

    synchronized int size() {
        return size;
    }

    synchronized int inUse() {
        return size - availablePermits();
    }

    synchronized void resize(int newSize) {
        if (newSize > size) {
            release(newSize - size);
        } else {
            reducePermits(size - newSize);
        }
        size = newSize;
    }
}
