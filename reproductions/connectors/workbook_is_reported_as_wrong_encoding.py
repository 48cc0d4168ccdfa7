"""`import` blames the text encoding for an .xlsx workbook and for a .csv.gz file. `--control` imports the plain CSV."""

import gzip
import re
import zipfile

from local_support import IS_CONTROL, Cluster, create_directory, run_reproduction

CSV_TEXT = "sku,available\nboots,12\nlamp,40\n"
SHEET_XML = "<worksheet><sheetData><row><c t='inlineStr'><is><t>sku</t></is></c></row></sheetData></worksheet>"


def main():
    cluster, directory = Cluster(), create_directory()
    (directory / "stock.csv").write_text(CSV_TEXT)
    (directory / "stock.csv.gz").write_bytes(gzip.compress(CSV_TEXT.encode(), mtime=0))
    with zipfile.ZipFile(directory / "stock.xlsx", "w") as workbook:
        workbook.writestr(
            zipfile.ZipInfo("xl/worksheets/sheet1.xml"), SHEET_XML, zipfile.ZIP_DEFLATED
        )
    names, misreported_count = ["stock.csv"] if IS_CONTROL else ["stock.xlsx", "stock.csv.gz"], 0
    for name in names:
        arguments = ["import", name, "--table", "stock", "--key-column", "sku", "--keep-keys"]
        result = cluster.run_command(*arguments, check=False, cwd=directory)
        print(result.stderr + result.stdout, end="")
        message = result.stderr.replace(name, "")
        names_cause = re.search(
            "zip|xlsx|workbook|spreadsheet|compress|binary|not text", message, re.IGNORECASE
        )
        misreported_count += result.returncode != 0 and not names_cause
    return (
        misreported_count > 0,
        f"{misreported_count} of {len(names)} files are refused without their cause",
    )


run_reproduction(main)
