/** Times reading a {@link cutline.lab.generated.GeneratedStore}, and puts a store at a distance. */
package cutline.generated;
