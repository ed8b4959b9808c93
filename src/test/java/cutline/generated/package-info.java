/** Stores of any size with no database behind them, for tests and benchmarks of reading. Start at {@link GeneratedStore}. */
package cutline.generated;
