package duck

import "database/sql"

// Session gives use a fresh database whose time zone is UTC, for tests that keep tables in it.
func Session(use func(*sql.DB) error) error {
	return with(func(db *sql.DB) error {
		if _, err := db.Exec("SET TimeZone = 'UTC'; SET threads = 1"); err != nil {
			return err
		}
		return use(db)
	})
}
