package stampede;

/** A value that is already encoded. */
class RawJson {
  final String text;

  RawJson(String text) {
    this.text = text;
  }

  @Override
  public String toString() {
    return text;
  }
}
