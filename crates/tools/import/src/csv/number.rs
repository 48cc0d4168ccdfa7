//! The spellings of numbers in CSV cells.

use std::str::FromStr;

/// Characters that may separate groups of three digits, beside a point or a comma.
const GROUP_SEPARATORS: [char; 5] = [' ', '\u{a0}', '\u{202f}', '\'', '’'];
const UNIT_SYMBOLS: [char; 6] = ['$', '€', '£', '¥', '₹', '%'];
/// A float represents every integer up to this one, and no two of them alike.
const MAX_EXACT_INTEGER: u64 = (1 << f64::MANTISSA_DIGITS) - 1;

/// The value of a numeric cell.
#[derive(Clone, Copy, Debug)]
pub(super) enum Number {
    Integer(i64),
    Float {
        value: f64,
        /// Whether `value` keeps every significant digit of the cell.
        is_exact: bool,
    },
}

impl Number {
    pub fn is_exact_as_float(self) -> bool {
        match self {
            Self::Integer(integer) => integer.unsigned_abs() <= MAX_EXACT_INTEGER,
            Self::Float { is_exact, .. } => is_exact,
        }
    }

    pub fn to_float(self) -> f64 {
        match self {
            Self::Integer(integer) => integer as f64,
            Self::Float { value, .. } => value,
        }
    }

    /// Returns the integer with the same value, if there is one.
    pub fn to_integer(self) -> Option<i64> {
        match self {
            Self::Integer(integer) => Some(integer),
            Self::Float { value, is_exact } => {
                let is_whole = value.fract() == 0.0 && value.abs() <= MAX_EXACT_INTEGER as f64;
                (is_exact && is_whole).then_some(value as i64)
            }
        }
    }
}

/// The character between the integer and the fraction of a number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DecimalSeparator {
    /// As in `1,234.5`.
    Point,
    /// As in `1.234,5`.
    Comma,
}

impl FromStr for DecimalSeparator {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text {
            "point" | "." => Ok(Self::Point),
            "comma" | "," => Ok(Self::Comma),
            _ => Err(format!("decimal separator {text:?} is not point or comma")),
        }
    }
}

impl DecimalSeparator {
    /// Rewrites a decimal number without digit groups and with a point.
    fn normalize_number(self, cell: &str) -> Option<String> {
        let (decimal, group) = if self == Self::Point { ('.', ',') } else { (',', '.') };
        let (sign, digits) = cell.strip_prefix(['-', '−']).map_or(("", cell), |rest| ("-", rest));
        let (whole, fraction) = digits.split_once(decimal).unwrap_or((digits, ""));
        let groups = Vec::from_iter(whole.split(|c| c == group || GROUP_SEPARATORS.contains(&c)));
        let is_grouped_by_three = (1..=3).contains(&groups[0].len())
            && !groups[0].starts_with('0')
            && groups[1..].iter().all(|group| group.len() == 3);
        let mut characters =
            groups.iter().chain([&fraction]).flat_map(|part| part.bytes()).peekable();
        let is_valid = (groups.len() == 1 || is_grouped_by_three)
            && characters.peek().is_some()
            && characters.all(|byte| byte.is_ascii_digit());
        let point = if fraction.is_empty() { "" } else { "." };
        is_valid.then(|| [sign, &groups.concat(), point, fraction].concat())
    }
}

/// How the numbers of a file are written.
#[derive(Clone, Copy, Debug)]
pub(super) enum NumberFormat {
    /// The user named the decimal separator, so digit groups are accepted.
    Explicit(DecimalSeparator),
    /// No digit groups, and a decimal point.
    Plain,
    /// Like `Plain`, except that `1.234` is ambiguous: semicolons suggest a decimal comma.
    PlainWithSemicolons,
    /// Like `Plain`, except that a column with `1.234` needs another float: every locale uses tabs and `|`.
    PlainWithTabs,
}

impl NumberFormat {
    pub fn new(decimal_separator: Option<DecimalSeparator>, delimiter: u8) -> Self {
        match decimal_separator {
            Some(separator) => Self::Explicit(separator),
            None if delimiter == b';' => Self::PlainWithSemicolons,
            None if matches!(delimiter, b'\t' | b'|') => Self::PlainWithTabs,
            None => Self::Plain,
        }
    }

    pub fn parse_number(self, cell: &str) -> Option<Number> {
        let normalized;
        let text = match self {
            Self::Explicit(separator) => {
                let (mantissa, exponent) =
                    cell.split_at(cell.find(['e', 'E']).unwrap_or(cell.len()));
                normalized = separator.normalize_number(mantissa)? + exponent;
                &normalized
            }
            Self::PlainWithSemicolons
                if cell.contains('.')
                    && DecimalSeparator::Comma.normalize_number(cell).is_some() =>
            {
                return None;
            }
            _ if cell.starts_with('−') => {
                normalized = cell.replacen('−', "-", 1);
                &normalized
            }
            _ => cell,
        };
        // Programs print an exponent with its sign. `12E3` and `12E-3` may be article numbers.
        if !text.contains('.') && !["e-", "e+", "E+"].iter().any(|exponent| text.contains(exponent))
        {
            return text.parse().ok().map(Number::Integer);
        }
        let value = text.parse().ok().filter(|float: &f64| float.is_finite())?;
        Some(Number::Float { value, is_exact: has_all_digits(value, text) })
    }

    /// Returns whether `cell` is a number only once the user names the decimal separator.
    pub fn is_separator_required(self, cell: &str) -> bool {
        let is_number = |separator| Self::Explicit(separator).parse_number(cell).is_some();
        !matches!(self, Self::Explicit(_))
            && self.parse_number(cell).is_none()
            && (is_number(DecimalSeparator::Point) || is_number(DecimalSeparator::Comma))
    }
}

/// Returns whether `cell` is an amount like `$4.25`, which should not silently become text.
pub(super) fn has_unit(cell: &str) -> bool {
    let cell = cell.trim_matches(['-', '−', '(', ')']);
    let number = cell.trim_matches(UNIT_SYMBOLS);
    let separators = [DecimalSeparator::Point, DecimalSeparator::Comma];
    number.len() < cell.len()
        && separators.iter().any(|separator| separator.normalize_number(number.trim()).is_some())
}

/// Returns whether `float`, printed with the precision of `text`, has the digits of `text`.
fn has_all_digits(float: f64, text: &str) -> bool {
    if float.is_normal() && text.len() <= f64::DIGITS as usize {
        return true;
    }
    let digits = get_significant_digits(text);
    // No float has more digits, and the formatter limits the precision.
    let precision = digits.len().saturating_sub(1).min(800);
    [format!("{float:e}"), format!("{float:.precision$e}")]
        .iter()
        .any(|printed| get_significant_digits(printed) == digits)
}

fn get_significant_digits(number: &str) -> String {
    let mantissa = number.chars().take_while(|character| !matches!(character, 'e' | 'E'));
    String::from_iter(mantissa.filter(char::is_ascii_digit)).trim_matches('0').to_owned()
}
