package cutline.index;

import java.util.function.IntBinaryOperator;

/**
 * Sorts one document's keys with the very moves that the server makes. It keeps the first of equal keys, and its sort is not
 * stable, so only those moves say whether an index holds 1 or 1.0. The sort is Orson Peters' pattern-defeating quicksort, as
 * Boost's flat sets use it. See journal/odd-documents-and-indexes.md.
 */
final class ServerSort {
    /** Fewer keys are sorted by insertion, which is stable. */
    static final int UNSTABLE_FROM = 24;

    private static final int PIVOT_OF_NINE_ABOVE = 128;
    private static final int MOST_MOVES_IF_NEARLY_SORTED = 8;
    private static final int LOPSIDED_BELOW_ONE_IN = 8;

    private final int[] keys;
    private final IntBinaryOperator order;

    private ServerSort(int[] keys, IntBinaryOperator order) {
        this.keys = keys;
        this.order = order;
    }

    /** Sorts the first {@code count}, which are in the order that the document gives them. */
    static void sort(int[] keys, int count, IntBinaryOperator order) {
        new ServerSort(keys, order).sort(0, count, Integer.SIZE - 1 - Integer.numberOfLeadingZeros(count));
    }

    private void sort(int start, int end, int mostLopsided) {
        int from = start;
        int lopsidedLeft = mostLopsided;
        while (end - from >= UNSTABLE_FROM) {
            movePivotToFront(from, end);
            if (from > 0 && !isBefore(from - 1, from)) {
                from = gatherEqualsOfPivot(from, end) + 1;
                continue;
            }
            int firstNotBelow = from + 1;
            while (isBefore(firstNotBelow, from)) {
                firstNotBelow++;
            }
            int pivot = partition(from, firstNotBelow, end);
            if (Math.min(pivot - from, end - pivot - 1) < (end - from) / LOPSIDED_BELOW_ONE_IN) {
                if (--lopsidedLeft == 0) {
                    throw new NotWritable("equal values of different types, in an array that defeats a quicksort");
                }
                breakPatterns(from, pivot);
                breakPatterns(pivot + 1, end);
            } else if (pivot == firstNotBelow - 1
                    && sortByInsertion(from, pivot, MOST_MOVES_IF_NEARLY_SORTED)
                    && sortByInsertion(pivot + 1, end, MOST_MOVES_IF_NEARLY_SORTED)) {
                return;
            }
            sort(from, pivot, lopsidedLeft);
            from = pivot + 1;
        }
        sortByInsertion(from, end, Integer.MAX_VALUE);
    }

    private void movePivotToFront(int from, int end) {
        int middle = from + (end - from) / 2;
        if (end - from > PIVOT_OF_NINE_ABOVE) {
            sortThree(from, middle, end - 1);
            sortThree(from + 1, middle - 1, end - 2);
            sortThree(from + 2, middle + 1, end - 3);
            sortThree(middle - 1, middle, middle + 1);
            swap(from, middle);
        } else {
            sortThree(middle, from, end - 1);
        }
    }

    /** Keys that equal the pivot go to its right. Returns its place. */
    private int partition(int pivot, int firstNotBelow, int end) {
        int left = firstNotBelow;
        int right = end - 1;
        while (left < right && !isBefore(right, pivot)) {
            right--;
        }
        while (left < right) {
            swap(left, right);
            do {
                left++;
            } while (isBefore(left, pivot));
            do {
                right--;
            } while (!isBefore(right, pivot));
        }
        swap(pivot, left - 1);
        return left - 1;
    }

    /** No key is below the pivot. Those that equal it go to its left. Returns its place. */
    private int gatherEqualsOfPivot(int pivot, int end) {
        int right = end - 1;
        while (isBefore(pivot, right)) {
            right--;
        }
        int left = pivot + 1;
        while (left < right && !isBefore(pivot, left)) {
            left++;
        }
        while (left < right) {
            swap(left, right);
            do {
                right--;
            } while (isBefore(pivot, right));
            do {
                left++;
            } while (!isBefore(pivot, left));
        }
        swap(pivot, right);
        return right;
    }

    private void breakPatterns(int from, int end) {
        int quarter = (end - from) / 4;
        if (end - from >= UNSTABLE_FROM) {
            swap(from, from + quarter);
            swap(end - 1, end - quarter);
        }
        if (end - from > PIVOT_OF_NINE_ABOVE) {
            swap(from + 1, from + quarter + 1);
            swap(from + 2, from + quarter + 2);
            swap(end - 2, end - quarter - 1);
            swap(end - 3, end - quarter - 2);
        }
    }

    /** Returns false if it has stopped half-way. */
    private boolean sortByInsertion(int from, int end, int mostMoves) {
        int moves = 0;
        for (int next = from + 1; next < end; next++) {
            if (moves > mostMoves) {
                return false;
            }
            for (int at = next; at > from && isBefore(at, at - 1); at--) {
                swap(at, at - 1);
                moves++;
            }
        }
        return true;
    }

    private void sortThree(int first, int second, int third) {
        sortTwo(first, second);
        sortTwo(second, third);
        sortTwo(first, second);
    }

    private void sortTwo(int first, int second) {
        if (isBefore(second, first)) {
            swap(first, second);
        }
    }

    private boolean isBefore(int place, int other) {
        return order.applyAsInt(keys[place], keys[other]) < 0;
    }

    private void swap(int place, int other) {
        int key = keys[place];
        keys[place] = keys[other];
        keys[other] = key;
    }
}
