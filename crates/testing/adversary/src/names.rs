//! Behaviours by their names in a scenario.

/// A name that is not one of a role's behaviours.
#[derive(Debug, thiserror::Error)]
#[error("{name:?} is not a {role} behaviour; choose from {}", known.join(", "))]
pub struct UnknownBehaviour {
    pub(crate) role: &'static str,
    pub(crate) name: String,
    pub(crate) known: &'static [&'static str],
}

/// Defines a role's `Behaviour`, with its names.
macro_rules! behaviours {
    ($role:literal; $($(#[$doc:meta])* $variant:ident = $name:literal,)*) => {
        /// A way to cheat, by its name in a scenario.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum Behaviour {
            $($(#[$doc])* $variant,)*
        }

        impl Behaviour {
            pub const ALL: &[Self] = &[$(Self::$variant),*];

            pub fn name(self) -> &'static str {
                match self {
                    $(Self::$variant => $name,)*
                }
            }
        }

        impl std::str::FromStr for Behaviour {
            type Err = $crate::UnknownBehaviour;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                let found = Self::ALL.iter().copied().find(|one| one.name() == text);
                let (role, known) = ($role, &[$($name),*]);
                found.ok_or_else(|| $crate::UnknownBehaviour { role, name: text.to_owned(), known })
            }
        }

        impl std::fmt::Display for Behaviour {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.write_str(self.name())
            }
        }
    };
}
pub(crate) use behaviours;
