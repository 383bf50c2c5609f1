package meaning

import "lockstep/internal/engine/expr"

// Printed returns e in the form in which its values are shown: dates and times are in the calendar of SQL.
func Printed(e *expr.Expr) *expr.Expr { return proleptic(e) }
