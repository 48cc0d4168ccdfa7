/** The Java client of Stampede. Start with {@link stampede.Client}. */
package stampede;
