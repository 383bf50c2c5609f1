"""Arrow's layouts and types, and what data frames add to them."""
